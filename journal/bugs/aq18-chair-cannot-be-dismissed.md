# aq18. A hall's chair cannot be dismissed where she was named

- **Status:** fixed
- **Found by:** an outside test of the app's screens
- **Test:** `polls.test.ts`, and `StageIT` for the list
- **Cost:** the dialog reads the levels of each room of the hall when it opens

**How it showed.** "Make chair" made her a moderator of every room of the hall, and offered no way back. A room lists only those who have joined it, so she kept her rights in the others, and her screen's link went on working.

**Fix.** The dialog lists everyone whom any of those rooms' levels make a moderator, each with "Withdraw". That takes her entry out of every room, those of cancelled talks included, and first withdraws the links that she made there.

**What is left.** A room whose only talk has since moved to another hall is no longer this hall's, and is not looked at. A demotion from a room's own list of members leaves her links, which that room's moderators see and can withdraw.
