# ap8. A new name took a report out of the queue, or put a room into it

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `ReportTest.noRoomBecomesAReportOrCeasesToBeOneByANewName`
- **Cost:** a report's room cannot be renamed

**How it showed.** A reporter renamed her report's room, and the staff no longer saw it. Any private room with the right name entered their queue.

**Cause.** A report is a sealed room of that name.

**Fix.** A node neither signs nor drafts a name that would change whether a sealed room is a report. The app does not offer it, and refuses the name for a new room. A client that creates a room of that name has filed a report, as anyone may.

**What was weighed.** A mark in the room's creation would need a new form of that event, and stored reports have none.
