# Y91. Phones that drop a frame now and then take no office, even where nobody else can relay

- **Status:** partly fixed
- **Test:** `OverrunRowTest.soItDoesThoughEachDropsAFrameNowAndThen`; expected to fail: `soItDoesThoughEachDropsAFrameEverySecond`
- **Cost:** a node that is short of processor time notices that 2 s later
- **Known issue:** If the phones that join two places by broadcasts are all so busy that each keeps dropping frames for seconds on end, messages can take minutes to get across, for as long as that lasts. Nothing is lost.

**How it showed.** In a scratch copy of the simulator, every phone behaved as if it had just dropped a frame, and lost no more frames than usual.

| Phones | Caught up after the talk | Without the fix to X32 |
| --- | --- | --- |
| 3 in a row, four seeds | 26 to 56 s | up to 1 s |
| 5 in a row, four seeds | 95 to 212 s | 2 to 9 s |
| 50 on a floor 75 m wide, two seeds | 132 and 196 s | 15 and 18 s |
| 20 in one cell | 29 s | 19 s |

**Cause.** The fix to [X32](bug-x32-slow-phones-all-become-hubs.md) treated one dropped frame like a node that misses most beacons. For 20 s it takes no office, and as a leaf it starts something only once. With no hubs, events cross each hop only by request.

**Fix.** A node counts as overrun only once it has dropped frames for 2 s, with no pause of over 3 s. The scratch simulations, here and of X32, were not run again.
Left to try: let an overrun node take office when a neighbour has long been an orphan.
