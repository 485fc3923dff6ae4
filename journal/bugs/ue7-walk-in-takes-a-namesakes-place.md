# ue7. A walk-in took the place of a namesake who was listed later

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `TwoDesksTest.aWalkInWhoIsListedLaterKeepsHerBadge`
- **Cost:** a walk-in without an email who is listed later gets a second badge, with a note

**How it showed.** Neither had an email. The walk-in became a moderator, and the listed one got no code.

**Cause.** The fix of TC4 took two empty emails for equal.

**Fix.** Only a name and an email together make them one person.
