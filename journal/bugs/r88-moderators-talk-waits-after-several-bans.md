# R88. After bans of heavy talkers, the moderator's next message waited for a whole backlog

- **Status:** fixed
- **Found by:** a developer, while reviewing R81
- **Test:** `HeldUpTalkTest.norDoesAModeratorsAfterSheHasBannedSeveralHeavyTalkers`, `norIsItLeftOutBecauseTheBacklogHasFilledTheLine`, `aBanDoesNotWaitForABacklogThatEndsInItsSubjectsJoin`
- **Cost:** a hostile badge can send 64 kB of bans at once as talk, where it could send 16 kB. Under such a flood, 90% of other talk took 5 s at most, where it took 2 to 5 s

**How it showed.** A gateway was broadcasting 4,800 messages of twelve talkers to its hall, and a moderator banned one of them every 2 s. Her next message took 67 to 83 s.

**Cause.** There were four, and each was enough to put her message at the end of the gateway's line.

1. Such a ban takes 2.7 kB, so after the seventh she counted as flooding.
2. Talk that overflows goes ahead of a backlog ([R85](r85-talk-goes-behind-a-backlog.md)), but only the head of the line was looked at. A flood begins as talk, so its head is no backlog.
3. When the line held 6,000 events, such talk was dropped from it, and came only with reconciliation.
4. A ban waits for its subject's latest join, which could be anywhere in the backlog. A flooder could put one at the very end.

**Fix.** A ban counts for a quarter of its bytes towards its badge's rate. A line counts as a backlog if most of it is one, and has 500 more places for talk.
A hub sends the state events that talk waits for ahead of the backlog. And a node hurries the needs of a ban even if that came in a parcel, as a large one often does.

Her message then took 2 to 6 s, and 8 s after six bans in one instant. Across a second hall, those six took 12 to 19 s in 29 of 30 seeds, and 50 s in one.
The lists of [R83](r83-ban-of-a-heavy-talker-hides-a-few-events.md) came later, and make the first two figures 4 s and 13 s.
A moderator who goes on signing more than one such ban a second still counts as flooding in the end, since that is over a fifth of a Bluetooth channel.
