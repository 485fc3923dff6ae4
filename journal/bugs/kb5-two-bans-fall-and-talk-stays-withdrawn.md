# KB5. Two bans that undid each other left talk withdrawn

- **Status:** fixed
- **Found by:** [random histories](../testing-the-rules.md)
- **Test:** `KeepTest.twoBansThatUndoEachOthersGroundsCostNoMessage`
- **Cost:** none

**How it showed.** A creator opened her room from two devices across a split, and an organiser on each side banned her. Both bans fell, the openings stayed struck, and the talk of those who had joined was withdrawn.

**Cause.** A server looked for talk to restore only after an act that was accepted.

**Fix.** It also looks after an organiser's act that is not. The rule is as it was, so talk that met no server in time is left to a moderator, as after any cut.
