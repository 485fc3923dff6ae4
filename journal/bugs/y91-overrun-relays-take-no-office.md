# Y91. Phones that drop a frame now and then take no office, even where nobody else can relay

- **Status:** partly fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `OverrunRowTest.soItDoesThoughEachDropsAFrameNowAndThen`, `soItDoesThoughEachDropsAFrameEverySecond`; expected to fail: `soItDoesThoughEachAlsoHearsFourWhoCannotRelay`
- **Cost:** a node that is short of processor time notices that 2 s later; four or five very slow phones in one cell take up to 30% longer to catch up
- **Known issue:** If the phones that join two places by broadcasts each hear five others or more, and are all so busy that each keeps dropping frames for seconds on end, messages can take minutes to get across, for as long as that lasts. Nothing is lost.

**How it showed.** In a scratch copy of the simulator, every phone behaved as if it had just dropped a frame, and lost no more frames than usual.

| Phones | Caught up after the talk | Without the fix to X32 |
| --- | --- | --- |
| 3 in a row, four seeds | 26 to 56 s | up to 1 s |
| 5 in a row, four seeds | 95 to 212 s | 2 to 9 s |
| 50 on a floor 75 m wide, two seeds | 132 and 196 s | 15 and 18 s |
| 20 in one cell | 29 s | 19 s |

**Cause.** The fix to [X32](x32-slow-phones-all-become-hubs.md) treated one dropped frame like a node that misses most beacons. For 20 s it takes no office, and as a leaf it starts something only once. With no hubs, events cross each hop only by request.

**Fix.** A node counts as overrun only once it has dropped frames for 2 s, with no pause of over 3 s, and only among more than four neighbours. So few recover even if all become hubs.

The table is from a scratch model in which a frame takes 150 or 300 ms and an event 600 ms, or in which every node reports a drop each second. It gives the second at which all had caught up, on two seeds. The talk ended by 120 s.

| Phones | Before | Now |
| --- | --- | --- |
| 5 in a row, dropping | 389, 488 | 122, 122 |
| 10 in a row with four neighbours each, dropping | 384, 452 | 128, 123 |
| 5 in one cell, 300 ms a frame | 224, 217 | 291, 273 |

**Tried.** With the limit at eight neighbours, nine slow phones in one cell had not recovered by 500 s on one seed. Letting a node take office while it hears some hub well, or has heard none, brought X32 back: 46 of 50 became hubs.
Asking for a measured link to one of at most four hubs avoided that, but a floor of 50 still took 218 and 311 s, against 319 and 397. A cycle that is shorter in a small crowd does not help, since a hop without a hub takes five round trips anyway.
