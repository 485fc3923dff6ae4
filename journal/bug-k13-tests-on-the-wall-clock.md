# K13. Some tests depended on the wall clock or on chance, and could fail a sound build

- **Status:** partly fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `OtherHubTest`, `MirrorTest`, `ProcessesIT`; none that is expected to fail, since what is left fails only now and then
- **Cost:** none measured
- **Known issue:** `ProcessesIT` runs real links that lose a tenth of their frames, and should fail about one build in 300 by a run of losses. It, `FailoverIT` and `SummitIT` measure promises about real time, and can fail on an overloaded machine. This concerns only those who build Harbor: read the failure before running it again.

**How it showed.** It was found by reading the tests, after a build had failed and nothing recorded why. Two races that may have been the cause were closed then, in `StockClientStoriesIT` (a8e80ff) and `BluezIT` (c21eaab).

**Cause and fix.** No limit was moved.

| Cause | Fix |
| --- | --- |
| The simulated `tiny` missed its 20 s of catch-up on 3 of 1,000 seeds. Each time, leaves asked the newly elected gateway for a sketch, and ignored five answers, since it had become "another hub" of their own partition meanwhile | In a crowd of under ten, a leaf heeds a hub with which it has a question open. One seed of the 1,000 still misses, by 0.2 s: one phone's requests or their answers are lost several times in a row |
| `ProcessesIT` gave the lab's shares a fixed 45 s to start | Each share says when its nodes are up. If that leaves less than 20 s to settle, the test agrees a later zero, before any step has run |
| `MirrorTest` gave two labs 2.2 s to meet | It waits until the clock that is behind has gained half of the other's lead |
| Ports were drawn, and released before use | A TCP port stays bound, by a socket that does not listen. `MirrorTest` has an address of its own, and `DesugaredIT` takes a port that the system never hands out |
| `RoundTripTest` drew a new seed in each build | Its seed is fixed |

`FailoverIT`'s 10 s for a takeover and `SummitIT`'s 600 s are promises about real time, which no virtual clock can check.
Left to try: heed such answers in larger crowds too, where the same questions go unheeded. That needs the large scenarios on several seeds.
