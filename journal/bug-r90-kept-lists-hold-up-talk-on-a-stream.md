# R90. A few bans of heavy talkers held up everybody's talk on a thin uplink

- **Status:** partly fixed
- **Found by:** a tester of the fixes
- **Test:** `HeldUpTalkTest.theListsOfSeveralBansCrossAThinUplinkOnceAndBehindTalk`
- **Cost:** none measured. A list that its asker has dropped is sent again only after 10 s
- **Known issue:** once a room's levels have changed, a new phone shows its new talk only when it has the lists of all earlier bans. After four bans of users with 8,000 messages each, that took from 51 s to over four minutes on a thin uplink, where it had taken 15 s before there were lists. Nothing is lost, and a faster line shortens the wait.

**How it showed.** A moderator at the home server banned three users with 8,000 messages each. Their lists took 240 kB, but a gateway's idle line of 100 kbit/s carried 850 to 1,700 kB, and a bystander's message took 18 to 55 s instead of 0.2 s.
With two bans it took 14 s. It came with the kept lists of [R83](bug-r83-ban-of-a-heavy-talker-hides-a-few-events.md).

**Cause.** A ban arrives as news, so its lists are asked for as talk. `Server` turned them into catch-up only on a broadcast link, so on a stream they stood in the queue of talk.
One list takes 1.3 s of such a line. The asker repeated its request meanwhile, and each list was sent three to seven times.

**Fix.** A stream sends a list as catch-up, within its window, and not again for 10 s. One that was asked for as talk goes ahead of the backlog, so that a ban does not wait for a flood.
In the same case the line carried 314 kB, and the moderator's next message took 23 s instead of 34 to 85 s. A bystander's messages took 1.2 s at most.
In a run where the line had been slowed only 10 s before the bans, the first took 4.6 s, probably because the window still had the size that the fast line gave it.

**What is left.** New levels cite earlier bans, and talk cites the levels, so a new phone waits for all those lists. The fix took that from 110 s to 51 s, in one run. The phone exchanged 740 kB for 320 kB of lists, and the excess has not been traced. No test shows this part yet.
In a tester's five runs, two phones took 67 and 69 s, and three had shown nothing new when the wait ended, one of them after 240 s. That one had fetched 14,782 other events, but only 15 of the 20 lists. So lists that are asked for as catch-up may stand behind the whole backlog.
