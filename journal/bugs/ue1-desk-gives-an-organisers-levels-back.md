# ue1. A desk gave a dismissed organiser his levels back

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `TwoDesksTest.aDeskGivesADismissedOrganiserNoLevelBack`
- **Cost:** none

**How it showed.** His attendee's badge was replaced at a desk, and the new one got level 100 in a room that he had made as an organiser.

**Cause.** Since the fix of TC4 a desk sees the folder's replacements too, and it takes every badge for an attendee's.

**Fix.** The folder announces no replacement that changes a role. The desk could not look the role up, since a badge that was never used is in no history.
