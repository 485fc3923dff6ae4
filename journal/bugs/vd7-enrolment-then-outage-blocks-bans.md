# vd7. A gateway that holds every event refuses bans, if its line fails just after an enrolment

- **Status:** open
- **Found by:** an outside test of the fixes
- **Test:** none yet
- **Cost:** none

**How it showed.** A new phone's enrolment marks a level gateway as catching up for a second. If its line fails in that second, it goes on saying so, and refuses bans and demotions. It also shows at `06b0d33a`.

**What was tried.** The fix of vb4 ends such a lag by a sweep through phones. It does not help a gateway that is alone, and the bug still showed after it.
