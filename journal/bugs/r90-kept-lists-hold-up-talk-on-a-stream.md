# R90. A few bans of heavy talkers held up everybody's talk on a thin uplink

- **Status:** fixed
- **Found by:** a tester of the fixes
- **Test:** `HeldUpTalkTest.theListsOfSeveralBansCrossAThinUplinkOnceAndBehindTalk`, `aNewPhoneGetsTheListsThatTalkWaitsForOnceAndAheadOfTheBacklog`
- **Cost:** a list that its asker has dropped is sent again only after 10 s. Once the levels have changed, a new phone waits for the lists of earlier bans for as long as its line takes to carry them

**How it showed.** A moderator at the home server banned three users with 8,000 messages each. Their lists took 240 kB, but a gateway's idle line of 100 kbit/s carried 850 to 1,700 kB, and a bystander's message took 18 to 55 s instead of 0.2 s.
With two bans it took 14 s. It came with the kept lists of [R83](r83-ban-of-a-heavy-talker-hides-a-few-events.md).

**Cause.** A ban arrives as news, so its lists are asked for as talk. `Server` turned them into catch-up only on a broadcast link, so on a stream they stood in the queue of talk.
One list takes 1.3 s of such a line. The asker repeated its request meanwhile, and each list was sent three to seven times.

**Fix.** A stream sends a list as catch-up, within its window, and not again for 10 s. One that was asked for as talk goes ahead of the backlog, so that a ban does not wait for a flood.
In the same case the line carried 314 kB, and the moderator's next message took 23 s instead of 34 to 85 s. A bystander's messages took 1.2 s at most.
In a run where the line had been slowed only 10 s before the bans, the first took 4.6 s, probably because the window still had the size that the fast line gave it.

**A new phone.** New levels cite earlier bans, and talk cites the levels, so a new phone needs the lists of all those bans.
After four bans of users with 8,000 messages each, some phones on a line of 100 kbit/s showed no new talk for over four minutes. That had three more causes, which are fixed too.

- A guide named each ban after all that it needs, and counted its tips among those. So the last lists came after all 32,000 messages. `Itinerary` now leaves out the tips of a ban that has lists, and reconciliation brings them.
- A catch-up is believed only while it brings several events a second, and a list counted as one. So the phone asked again for everything, came to doubt the home server, and fetched the same listings over and over.
  Those took up to two thirds of the line's bytes. A list now counts as one event for every 200 bytes (`Arrival.progress`).
- What a guide had named stood behind the backlog that was on order already. That is [R101](r101-stream-serves-a-tour-behind-the-backlog.md).

On real processes with a round trip of 0.1 s, the old build took 79 s or more and exchanged 1,350 kB or more. Seven phones now took 33 s each, and exchanged about 440 kB. With a round trip of 2 s, three took 61 to 66 s.
Phones that joined the room only after 20 s showed its talk 19 to 68 s after that, and most of them after about 45 s.

**What is left.** The lists take 320 kB, which is 26 s of that line. Before there were lists, a phone had taken 15 s. That is the price of [R83](r83-ban-of-a-heavy-talker-hides-a-few-events.md).
