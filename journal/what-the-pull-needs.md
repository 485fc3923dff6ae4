# What the pull needs

## The problem

`pull/` had 7,500 lines, and at least 1,300 were to go. Holders had been expected to replace much of it.

## The method

Twenty-seven mechanisms got a switch each. The tests of `sync`, the stories of `node` and most of the lab's fuzzers, attacks and meshes ran with many switched off at once.
For each failure the switches were halved until one was left. The lab's gates and the summits were not run in this way.

| Mechanism | The test that failed without it |
| --- | --- |
| `CatchUpDelegation` | `HallsTest.soItIsOnOtherSeeds` |
| A long listing's helpers | `StrangerTest.aLongCatchUpEnds…` |
| Sending a second asker away (`StoreAnswers`) | `StoreSweepTest.ofTwoWhoAskAtOnce…` |
| Requests that pay for their answer | `StrangerTest.talkGoesOn…`, with `want` |
| A page's events sent with its names | `NewcomerTest.nineOfTenShowTheNewestTalkInSeconds` |
| The search through a crowd's hub | `StrangersBetweenTest.aQueryCrossesACrowdsHub…` |
| `LinkSearch` | `SlowLinkTest.aGatewayAsksForALinkBeforeItGivesUpOnIt` |
| Taking an offer for other children | `RelayedOfferTest` |
| `RelayCache` | `CarriedRoomsTest`: see below |
| `FullestAskers`, or trying a child at a dead end; not told apart | `StrangerAsHubTest`, `StrangersTest.aSingleMessageReachesEveryMember` |
| The last resort, or sending twice after an empty start; not told apart | `SlowBroadcastsTest`, `NewcomerTest` |

`FloodedSweeps`, `Outing`, the widening of windows and the leads of digests were off only for the tests of `sync`, and stay for what the manual promises.
The witness, the notice of new peers, the rousing of subscribers and queries that keep company stay too: with these and ten others off, `StrangersTest` missed on one seed, and the halving did not say why.
`StandIns`, `RelayedSweeps`, `CrowdQueries` and the crossings were not switched. `WrongTwinTest`, `GatewayWithNoLineTest` and `keynote-hall` were written for the first three.

## What went

About 70 lines, and so **the aim was missed.**

- Over slow connections, a relay that had missed nothing answered before it looked for a keeper.
- What had been asked on slow broadcasts was given up as soon as there was a parent.
- A phone with no parent asked every 6 s for a room that it had just joined.

## What failed

**Asking a newcomer for its enrolment at its first urgent query was deleted and brought back.** Without it one seed of `CatchUpTest` showed live talk late. That is most likely the draw: 60 other seeds passed, and undoing any of two other changes passed that one too. Why the talk was late was not traced.

**`RelayCache` was deleted and brought back.** Every test passed with it switched off. Then the draws changed, and in `CarriedRoomsTest` a phone's backfill stalled for 25 s and more, twice.
Two members behind one relay fetched a room within seconds of each other. A source does not give one neighbour the same event twice in a moment, and it skips such a request silently. That fits the trace, and the test passed with the cache back.
So one green run does not show that a mechanism is unused. Two wrong guesses came first: that the quick asking for a joined room was needed, and that two phones had ordered the same events from each other.
