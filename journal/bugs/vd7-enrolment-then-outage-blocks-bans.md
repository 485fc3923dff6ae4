# vd7. A gateway that holds every event refuses bans, if its line fails just after an enrolment

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `NeedlessWaitsTest.aGatewayWhoseLineFailsJustAfterAnEnrolmentIsNotBehind`
- **Cost:** see [the comparison of logs](../servers-compare-logs.md)

**How it showed.** A new phone's enrolment marks a level gateway as catching up for a second. If its line fails in that second, it goes on saying so, and refuses bans and demotions. It also shows at `06b0d33a`.

**What was tried.** The fix of vb4 ends such a lag by a sweep through phones. It does not help a gateway that is alone, and the bug still showed after it.

**Cause.** A phone's enrolment travels as catch-up, and any catch-up from the home server counted as a lag of unknown size. An enrolment that is only published at the home server travels as news, which is why a first test did not show it.

**Fix.** When its line fails, a gateway is behind only if the home server's log had shown something that it lacks, or a count or a name is unmet.
