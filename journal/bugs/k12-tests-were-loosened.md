# K12. Several tests had been loosened, and one of them hid that a narrow channel misses the 10 s promise

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `CrowdTest`, `BasinTest.aRushThatFillsTheChannelForAMinuteLetsOtherRoomsPass`, `FuzzTest.whatOnceFailed`; expected to fail: `BasinTest.nineInTenOfEveryRoomsMessagesComeInTimeWhateverTheSeed`
- **Cost:** none measured
- **Known issue:** Where 24 phones with only Bluetooth connections share 170 kbit/s and the venue says eight messages a second, some rooms get a little under 90% of their messages within 10 s. Nothing is lost. More phones on Wi-Fi help.

**How it showed.** A reading of the tests' history found these changes.

| Test | How it was loosened | Now |
| --- | --- | --- |
| `CrowdTest` | 01ccc69 took away rotating addresses, hanging dials, small GATT writes and random disconnections | `UnreliableRadio` adds all four to the lab's radio, at their old rates. Every case passes with its limits unchanged, on seeds 1 to 3. The closest is a mesh that was split for 29 s, against 30 |
| `BasinTest` | 70% in time, not 90%; beside a rush only the median | Beside a rush it asks for the p90, and passes. 90% in every room is a test of its own, and **fails** |
| `garbage-stalls-a-refusal`, and the fuzzer's `Layout` | Every node was told every address | Both are as they were: [K8](k8-neighbours-are-forgotten.md) |
| `Promises.followsWhatItAnswers` | Only honest replies | All replies: [K2](k2-r8-reply-before-its-target.md) |
| The promise that an accepted act is a member's | A wider excuse | [The excuse is gone](k12-membership-promise-was-widened.md) |
| `AllowanceTest`, `OverdraftTest` | A guest's talk was erased; two rounds, not eight | The talk stays, and there are eight rounds and more: [K1](k1-r5-r6-overdraft-erases-what-others-rely-on.md) |
| `FullPresenceTest` | Under 12 beacons a minute, not under half of those in another case | Both: under 12, and under half of those beside an orphan, which is the case in which a hub now repeats itself |
| `RelayTest`, `StreamTest`, `DamagedNameTest`, `CustodyCheck`, `FollowingTest`, `LazyMembersTest`, `StockClientStoriesIT` | Each followed a change of design, or gave its reason | Not put back |

**Cause.** `BasinTest`'s limits were [set to what was reached](../members-first.md). Its channel carries two thirds of a copy of the talk for each phone. The p90 over all rooms is 7.5 to 8.2 s, and on four of eight seeds a room or two of the twelve have 87 to 89% in time.
Four in five of the late messages are from the first twelve seconds of the talk. Under light talk every child asks its feeder for everything. When heavy talk begins at once, it takes five or six seconds
for the children to notice and for their new wishes to arrive. Meanwhile a copy for each overruns the channel, and lost messages and their repairs queue behind each other. After that, 99% are in time.

**Fix.** Three changes to sync were tried, each on twelve seeds, and none was kept.

| Tried | Result |
| --- | --- |
| A feeder stops sending other rooms as soon as its own talk is heavy | Every seed missed, with rooms at 69 to 89%. Its children then see too little to notice the heavy talk themselves |
| The same, and it tells its children so | Every seed missed, and one ended with views that differ. Not traced |
| Stands that were told before the overload are not repeated as it begins | Six of twelve still missed, by a point or less |

A fourth was to take five events within about 1.5 s for the onset of heavy talk. At 1b5250d3, 2 of 50 seeds then missed the 90%, where 13 of 30 had. On later code 4 of 24 missed.
It was not kept: beside a rush it gained nothing on 20 seeds, and there the first seed took 105 s to catch up, against 100.
Tried again once catching up after a rush had a margin, it took the misses from six of twelve seeds to three. But beside a rush the p90 was then over 10 s on three seeds, the first among them, where it had been at most 10.0 s.

Left to try: send fewer tallies to a peer that is about to be sent more, since they are a third of the frames in those seconds; and take phones two connections from a well into its basin before the talk is heavy.
`BasinTest`'s limits on catching up, 100 s after a rush and 90 s after feeders are lost, are also what was reached, and have no strict form.

**Since the redesign of sync** the test that was expected to fail [passes](../the-manual.md#the-known-issues-measured-again). Which change did that was not traced.
