# OP7. A corrected accent gave a second badge, free of bans

- **Status:** fixed
- **Found by:** an outside test of the organiser's tools
- **Test:** `VenueMakeTest.aRowThatIsCorrectedKeepsItsBadgeUnlessThatCouldBeAnothers`
- **Cost:** none

**How it showed.** "Jose Garcia", who shared an email and was banned, became "José García" and posted again.

**Cause.** A correction was recognised only under an email of one's own.

**Fix.** `HolderIndex` takes a badge for a listed person's if the names differ only as a correction does, and no other listed person fits it. With two who fit, neither gets it.
