# vc7. `archive` told the organiser to export a desk's own room

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `ExportTest.theArchiveDoesNotMissARoomInWhichNothingWasSaid`
- **Cost:** none

**How it showed.** Once a desk had issued a badge, it warned that an "Unnamed room" was left out.

**Cause.** A desk announces walk-ins in a closed room, and the command named every closed room that is not encrypted.

**Fix.** It names only those of which an export would have a line. To name only those that were created as public would miss one that was opened later and closed again.
