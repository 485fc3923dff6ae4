# KB5. Two bans that undo each other leave talk withdrawn

- **Status:** fixed
- **Found by:** [random histories](../testing-the-rules.md)
- **Test:** `HonestHistoriesTest.whatTwoBansThatStrikeEachOthersGroundsLeaveRejectedCanStillBeRead`
- **Cost:** a server also searches a room after a moderator's act that loses

**How it showed.** A creator opened her room from two devices across a split, and an organiser on each side banned her. Both bans fell, the openings stayed struck, and one message was withdrawn.

**Cause.** Striking must end, so what a fallen ban has struck is not given back.

**Fix.** A server looked for talk to restore only after an act that was accepted. It now looks after any that contends, so it restores what it had in time, and moderators are asked about the rest.

The rule itself stays, since to give back what was struck would change stored verdicts. A short story on whole nodes was tried again, and one ban still always stood. So the test replays the random history, with each act as the last to come.

**What failed.** Giving back was then built ([the patch](kb5-give-back.patch)): one more walk, with every act that no standing cut strikes. The message showed, and none of 2,000 other random histories changed. But the banning organiser's joins came back too, so three bans by a member with the right to make them did not bind, and eleven acts that had been struck as banned or kicked stood. To let those bans stand again strikes the openings again, and no further walk ends that.

Giving back the talk alone was not built. It would be a change of the rules, for a case that any server or moderator already mends.

**The last fix.** [Talk is now judged by its date](../talk-by-its-date.md). The bans still fall, and the talk that rested on what they struck is folded.
