# uh8. `venue make` was silent about someone off the list whose badge was a desk's

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `TwoDesksTest.theFolderActsOnTheBadgeThatADeskGaveHer`
- **Cost:** none

**How it showed.** Her replacement went on working after she was taken off the list, with no note.

**Cause.** The note covered only the register's own badges.

**Fix.** It names the badge that works in the place of each. A walk-in was never in the register, and is not named.
