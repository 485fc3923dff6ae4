# An honest lab

## The problem

With 16 phone processes on an idle, perfect Wi-Fi, the p99 of talk was 72 to 81 s, and every simulated Wi-Fi was quick. The lab was kinder than the world in four ways.

| The lab | The world |
| --- | --- |
| A node started and answered in no time | A phone that has just started answers its first ping late, and the gateway took that for a queue |
| A broadcast was charged by the byte, at 18 kbit/s | The Android app shows each frame for 145 ms, whatever its size |
| A stream carried only the frames' bytes | Each frame is one write, with about 80 bytes of TLS, TCP and IP |
| The summits, and several tests that missed otherwise, started phones with the whole set-up | A phone holds only its own rooms |

## What real processes take

[A patch](an-honest-lab-turns.patch) logs each turn of a node's thread: its frames, its signatures, its processor time and its time on the clock. The costs are least-squares fits to those lines, at `7a7a5428`.
The machine was a shared AMD EPYC at a load of 13 to 25, so the costs come from processor time.

The first run had ten phones, a gateway and a home server in the processes mode, with late starts and a backlog of 2,100 messages. The phones' processor time, in microseconds:

| Seconds since the first turn | Turns | A turn | A frame | A signature |
| --- | --- | --- | --- | --- |
| 0 to 1 | 202 | 1,795 | 4,904 | 198 |
| 1 to 3 | 968 | 855 | 574 | 230 |
| 3 to 10 | 1,757 | 585 | 914 | 223 |
| 10 to 30 | 2,797 | 454 | 928 | 1,348 |
| Over 30 | 9,919 | 325 | 344 | 2,172 |

In the last two rows most events came alone, so the last column is a commit and not a signature. A phone that started by itself took 0.5 to 0.7 s to its first turn, and a gateway 0.94 s.
A phone's first turn took 46 ms, and a gateway's 73. A warm gateway took about 500 µs for a turn, and 100 to 250 for a frame.

The second run had 16 phones that started together on four cores, beside two gateways with 750 browsers. It showed the fault: the p99 of talk to phones was 74 s.
Those phones took 3.5 to 5.7 s to start, and their first turns about seven times their processor time. Each one's worst answer in its first three seconds took 1.0 to 1.5 s, against 23 to 136 ms in the first run.

## The model

| Option | |
| --- | --- |
| A fixed delay on each frame | It is a longer round trip and nothing else. A first pong is no later than the rest, and a backlog delays nobody. Not built |
| Charging the simulator's own processor time | No run would repeat. Not built |
| A cost for each turn, frame, signature and commit | Kept. [The table](../docs/scenarios.md#the-simulated-mode) has the figures |

- **The node's clock runs ahead within a turn.** If the whole cost came after the turn, each frame's time stamp would be early by that cost, which is a false queue of the lab's own making.
- **Cold code goes by use, not by age.** The nth time costs 1 + 50/n as much. That gives 18 ms for the first frame, as was seen, and about 0.35 s in all, against 0.3 s measured.
- **The views of a start are read at once.** Otherwise a node that is killed or paused within its start has no view, and the check of restarts fails for the lab's sake.
- **A phone has a core to itself unless its scenario says otherwise.** No real phone was measured, so a slower default would be a guess. `slowdown` is for those who want to try one.

It costs the simulator nothing that could be measured: `forty` took 10.0 s of processor time before, and 9.9 s after.

**What is left out:** the cost of sending a frame, the clients' reads, a start that grows with the store, the link code's own threads, and the fair queueing between a node's peers.

## It shows the fault

In `cold-start`, 16 phones with a slowdown of 8 start together, and join a room of ten messages a second. Their first pongs take 0.3 to 0.8 s. The gateway then sees a standing queue of about 240 ms that does not exist,
cuts its backfill from 50 to 0.3 kB/s, and gives the delay up for the path's after about 50 s. Real processes did the same: 380 ms, 0.1 kB/s, and 50 s.

| p90 in seconds, at `358b86da` | Seed 9201 | 9202 | 9203 |
| --- | --- | --- | --- |
| `cold-start` | 36.7 | 35.5 | 49.6 |
| With phones that have a core each | 0.37 | 0.37 | 0.37 |
| With slow phones, and a prototype in which each pong bounds the assumed queue | 0.40 | 0.40 | 0.39 |

So it is that fault, and not slow phones as such. The same prototype took real processes from 81 s to 0.27. It also means that the usual costs alone do not show it: a scenario must ask for slow phones.

**A wrong guess.** The first scenario had phones that were members already, and five messages a second. The false queue stood there too, but the p99 was 0.2 s, since the rate is cut only while the sender presses. The joins' backlog is what makes it press.

## The baseline

[Each run](an-honest-lab.csv) is of `358b86da`, on seeds 9201 to 9203. The earlier figures are from near `70df813c`, on other seeds, so small differences say nothing.

| Median (worst), in seconds | The kinder lab | The honest one | Limit |
| --- | --- | --- | --- |
| `overnight`, the newest talk | 113 (169) | 156 (166) | 25 |
| `doors-open`, the same | | 217 (232) | 45 |
| `late-arrival`, the same | 45 (62) | 84 (96) | 25 |
| `keynote-hall`, catch-up | 58 (85) | 40 (81) | 45 |
| `real-phones`, catch-up | 84 (91) | 223 (235) | 90 |

**The broadcast's 145 ms alone is what `real-phones` pays for.** On seed 9201, with everything else as it now is, it catches up in 91 s at 18 kbit/s and no least time, and in 223 s with the app's figures.
An estimate by the rate alone, 14.6 kbit/s, had given 112 s on another seed. So the rest is probably the price of short frames, which was not traced. The processor's time and the headers were not measured apart on these five.

**The summits.** `summit-floor` missed only its catch-up, with 52 s for 45. The other two were stopped for lack of cores: `summit` took 20 minutes of processor time for the first half of its minute of warm-up,
and `summit-links` 33 minutes to reach 43 s of its 600. On seven shared cores, each kept under three busy.

## Gates that miss

`@ExpectedToFail` on a whole gate would hide a loss behind a late figure, and fails the build when a figure near its limit happens to pass. So a `KnownMiss` names one promise, and is content if that is kept.
A figure that a test works out itself has a ceiling as well, and a miss on a few seeds of many has a bound on their number.
The price is that nothing forces a mended miss's mark to be deleted, and that a scenario's miss can grow unseen.

**The headers broke the fuzzer.** An idle stream's keep-alive is 90 bytes a second with them, and the limit is 40 for each node and 40 more. So most seeds with a home server failed.
To raise the limit would be a weaker promise, and to excuse the cell would hide a stream that is never quiet. The fuzzer counts streams without their headers, which is exactly its earlier check, and one test shows the miss with them.

## Misses that came with new draws

Nodes now ask for the time, frames changed, gateways ping each other, and Wi-Fi peers have windows. Each of these shifts the simulator's draws, and at `e164571f` these tests missed a limit that they had kept.
**The cause of none of them was traced.** Each may be the draw alone, or a real cost of one of those changes. No limit, seed or workload was changed.

| Test | The miss | Limit |
| --- | --- | --- |
| `changeover` | It catches up in 70.2 s | 60 s |
| `changeover` | In the room `first2`, 78% of the talk is in time | 80% |
| `late-arrival` | The join of step 20902 waits for 120 s, and is refused as "still catching up" | No refusal without cause |
| `BasinTest`, every room in time, seed 10 | The p90 on Bluetooth is 10.17 s. The test fails from 11 s | 10 s |
| `LinksTest`, with a stranger who unseats | The p90 is 8.11 s. The test fails from 10 s | 8 s |
| `OpenSeedsTest`, the third day, seed 70068 | The newest talk takes 112.3 s. It had passed by the draw, and is expected to fail again | 90 s |

Some older misses grew, also untraced: the catch-up of `uplink` is 320.8 s where its mark said 122.6, that of `real-phones` went from 222.5 to 239.4 s, and the newest talk of `overnight` from 139.0 to 151.7 s.
`keynote-hall` and `small-rooms` keep their limits on these draws, and the concourse of `CrowdTest` does not split, so their marks are gone. That is one seed each, and does not show that they are mended.
On the draws of a slightly earlier commit, two seeds of `ExtrasTest` missed too: endless talk on seed 20 (210.3 s, for 180), and the third day on seed 8 (107.3 s, for 90). They hold now, and have no mark.

**One failure is no mere miss: views differ.** In `BusyVenueTest.otherRoomsTakeOnlySpareAirAndComeWhenTheyAreJoined`, on seed 1, the phone `p8` ends with another view of the room `other2` than the one that the checker compares it with.
It joined that room while it was cut off, and was back 55 s before the end. The cause was not traced, and it is not known whether the views would agree later.
It has since been [traced and mended](offers-through-a-relay.md).
