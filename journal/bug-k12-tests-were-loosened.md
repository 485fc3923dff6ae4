# K12. Several tests had been loosened, and one of them hid that a narrow channel misses the 10 s promise

- **Status:** partly fixed
- **Test:** `CrowdTest`, `BasinTest.aRushThatFillsTheChannelForAMinuteLetsOtherRoomsPass`, `FuzzTest.whatOnceFailed`; expected to fail: `BasinTest.nineInTenOfEveryRoomsMessagesComeInTimeWhateverTheSeed`
- **Cost:** none measured
- **Known issue:** Where 24 phones with only Bluetooth connections share 170 kbit/s and the venue says eight messages a second, some rooms get a little under 90% of their messages within 10 s. Nothing is lost. More phones on Wi-Fi help.

**How it showed.** A reading of the tests' history found these changes.

| Test | How it was loosened | Now |
| --- | --- | --- |
| `CrowdTest` | 01ccc69 took away rotating addresses, hanging dials, small GATT writes and random disconnections | `UnreliableRadio` adds all four to the lab's radio, at their old rates. Every case passes with its limits unchanged, on seeds 1 to 3. The closest is a mesh that was split for 29 s, against 30 |
| `BasinTest` | 70% in time, not 90%; beside a rush only the median | Beside a rush it asks for the p90, and passes. 90% in every room is a test of its own, and **fails** |
| `garbage-stalls-a-refusal`, and the fuzzer's `Layout` | Every node was told every address | Both are as they were: [K8](bug-k8-neighbours-are-forgotten.md) |
| `Promises.followsWhatItAnswers` | Only honest replies | All replies: [K2](bug-k2-r8-reply-before-its-target.md) |
| The promise that an accepted act is a member's | A wider excuse | [The excuse is gone](bug-k12-membership-promise-was-widened.md) |
| `AllowanceTest`, `OverdraftTest` | A guest's talk was erased; two rounds, not eight | The talk stays, and there are eight rounds and more: [K1](bug-k1-r5-r6-overdraft-erases-what-others-rely-on.md) |
| `FullPresenceTest` | Under 12 beacons a minute, not under half of those in another case | Unchanged. The usual pace is about nine, so it still forbids repeats, but it no longer checks that the other case has them |
| `RelayTest`, `StreamTest`, `DamagedNameTest`, `CustodyCheck`, `FollowingTest`, `LazyMembersTest`, `StockClientStoriesIT` | Each followed a change of design, or gave its reason | Not put back |

**Cause.** `BasinTest`'s limits were [set to what was reached](members-first.md). Its channel carries two thirds of a copy of the talk for each phone. On seed 1 the p90 over all rooms is 7.5 s, and one room of twelve has 89% in time.
Why that room is late was not traced.

**Fix.** No change to sync was tried for it. Left to try: follow the late messages of that room, and see whether they wait in a feeder's queue or for a repair.
`BasinTest`'s limits on catching up, 100 s after a rush and 90 s after feeders are lost, are also what was reached, and have no strict form.
