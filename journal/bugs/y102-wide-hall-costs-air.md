# Y102. A wide hall of 100 phones sends over three times the message bytes

- **Status:** partly fixed
- **Found by:** a tester of the fixes
- **Test:** `FuzzTest.whatOnceFailed`, with `wide-hall-taken-for-a-row`; expected to fail: `OpenBugsTest.aWideHallSendsAtMostThreeTimesTheMessageBytes`
- **Cost:** talk across six to nine Bluetooth cells in a row misses its 10 s again (K21)
- **Known issue:** in a hall of 100 phones that is too wide for one Bluetooth hop, traffic is often over the limit of 3 times the message bytes for each copy that is needed: 2.5 to 4.4 times in a hall of 40 by 25 m, and more in a longer one. Nothing is lost, and messages arrive in time.

**How it showed.** 100 still phones in a hall of 40 by 25 m said two messages a second. Three relays reach them all, so four copies are allowed. As processes they sent 6.5 and 7.8 times the message bytes for each copy, and simulated 3.8 to 6.5. At `10a43fb8` it was 4.0, and 2.5 to 4.4.

**Cause.** The fix to [K21](k21-long-rows-miss-ten-seconds.md) took such a hall for a long row of cells, and sent short events twice. A hub sees only two hops around it, and there the two look alike: two to four neighbouring hubs, which lead to further ones.

**Fix.** That fix is undone. A row of six to eight cells without Wi-Fi is rare, and is late by 3 s at most, while every wide hall paid about a third more air. Two ways to narrow it were simulated first, on six halls and two rows of eight cells:

| Who sends twice | The halls, in times the message bytes | The rows' p90 |
| --- | --- | --- |
| as in the fix to K21 | 4.3 to 6.5 | 8.6 and 9.1 s |
| only a node that hears no hub faintly | 3.4 to 4.9, and no gain on a floor without a fringe | 8.6 and 9.1 s |
| only a node that is over three hubs from its partition's root | 3.5 to 5.3 | 11.6 and 11.8 s |
| nobody, as now | 3.3 to 4.4 | 12.9 and 13.2 s |

Seven further halls went from between 3.2 and 6.6 to between 2.5 and 4.1, and four of them now keep the limit. The gain has not been shown with processes: one run on six cores gave 6.8, but the lab fell up to 12 s behind, so it says little.

**What is left.** In four halls that miss the limit, the election kept 7 to 11 hubs where three would do, and hubs among other hubs repeat every event. In the test's hall each event is on the air about ten times, which is 56% of the traffic. Repairs are 24%, and frame headers 14%.
The hubs are chosen from two hops of knowledge and without positions, so they are not the best placed. Left to try: let a hub hold back an event that it has already heard from several other hubs.
