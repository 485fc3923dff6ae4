# KB23. A rush jams a channel of 250 kbit/s that has several hubs

- **Status:** open
- **Found by:** a developer, while working on rushes
- **Test:** `OpenRushesTest.aHallWithSeveralHubsOnANarrowChannelIsLevelWithinAMinute`, as a known miss
- **Cost:** none so far
- **Known issue:** When hundreds post at once in a hall that needs several relays, on a channel of 250 kbit/s, some phones can still be behind a minute later.

**How it showed.** Three runs of four were not level after a minute. [The journal of rushes](../broadcasting-a-rush.md) has them.

**Cause.** Each hub airs the whole rush, so the load grows with their number. One run like the test's was traced (105 s, 3.4 MB, four hubs).
The hubs' parcels took 1,280 kB and the authors' first copies 190. The hubs overran the channel while the talk was still coming, and only 40 phones of 150 turned their brake on, since a queue that paced senders make is left to them.
So authors' repeats and leaves' answers took another 350 kB. Afterwards, comparisons and offers of cargo took 700 kB.

In the test, 150 phones in a square of 30 m say 1,000 messages in ten seconds, and are level 111 s later. Nothing is lost.

**Tried.** With [hubs that are chosen by bids](../bidding-for-office.md), and a rush that stays in parcels while it is drawn out, such halls took 39, 40, 49, 78, 80 and 127 s, on builds a few changes apart.
In the slow runs the authors' brake spread the talk over a minute, so that parcels were small and their spares 80%; or five hubs shared the channel, and more were elected once it was full.
