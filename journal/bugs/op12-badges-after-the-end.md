# OP12. Dead badges were printed after the event's end

- **Status:** fixed
- **Found by:** an outside test of the organiser's tools
- **Test:** `VenueMakeTest.noBadgeIsMadeAfterTheEnd`
- **Cost:** none

**How it showed.** After a rehearsal's `venue end`, `venue make` printed badges that no server took.

**Cause and fix.** Neither it nor `venue badge` looked for the end. Both now refuse, and say to name a new folder.
