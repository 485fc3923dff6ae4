# KB5. Two bans that undo each other leave talk withdrawn

- **Status:** partly fixed
- **Found by:** [random histories](../testing-the-rules.md)
- **Test:** `HonestHistoriesTest.butAServerFindsWhatTheyLeaveWithdrawn`, `aServerFindsAllThatAnActInARoomWithdraws`; with no server, expected to fail: `norDoTwoBansThatStrikeEachOthersGrounds`
- **Cost:** a server also searches a room after a moderator's act that loses
- **Known issue:** two bans that undo each other's grounds can both fall, and leave withdrawn what no server had in time. A moderator can restore it.

**How it showed.** A creator opened her room from two devices across a split, and an organiser on each side banned her. Both bans fell, the openings stayed struck, and one message was withdrawn.

**Cause.** Striking must end, so what a fallen ban has struck is not given back.

**Fix.** A server looked for talk to restore only after an act that was accepted. It now looks after any that contends, so it restores what it had in time, and moderators are asked about the rest.

The rule itself stays, since to give back what was struck would change stored verdicts. A short story on whole nodes was tried again, and one ban still always stood. So the test replays the random history, with each act as the last to come.
