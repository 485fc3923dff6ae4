# K13. Some tests depended on the wall clock or on chance, and could fail a sound build

- **Status:** partly fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `OtherHubTest`, `MirrorTest`, `ProcessesIT`; none that is expected to fail, since what is left fails only now and then
- **Cost:** none measured
- **Known issue:** `ProcessesIT` runs real links that lose a tenth of their frames, and should fail about one build in 30 by a run of losses. It and `FailoverIT` measure promises about real time. They come before all other tests for a core, but other programs that overload the machine could still make them fail. This concerns only those who build Harbor: read the failure before running it again.

**How it showed.** It was found by reading the tests, after a build had failed and nothing recorded why. Two races that may have been the cause were closed then, in `StockClientStoriesIT` (a8e80ff) and `BluezIT` (c21eaab).

**Cause and fix.** No limit was moved.

| Cause | Fix |
| --- | --- |
| The simulated `tiny` missed its 20 s of catch-up on 3 of 1,000 seeds. Each time, leaves asked the newly elected gateway for a sketch, and ignored five answers, since it had become "another hub" of their own partition meanwhile | In a crowd of under ten, a leaf heeds a hub with which it has a question open. One seed of the 1,000 still misses, by 0.2 s: one phone's requests or their answers are lost several times in a row |
| `ProcessesIT` gave the lab's shares a fixed 45 s to start | Each share says when its nodes are up. If that leaves less than 20 s to settle, the test agrees a later zero, before any step has run |
| `MirrorTest` gave two labs 2.2 s to meet | It waits until the clock that is behind has gained half of the other's lead |
| Ports were drawn, and released before use | A TCP port stays bound, by a socket that does not listen. `MirrorTest` has an address of its own, and `DesugaredIT` takes a port that the system never hands out |
| `RoundTripTest` drew a new seed in each build | Its seed is fixed |
| `SummitIT` ran past its 600 s when the machine's load was near 90 | It has no limit on the clock any more. A stopwatch that left out the waits for a core came first, but it cannot see time that the host takes from a virtual machine |
| Under a load of 100, `Shell` killed `BenchDaysIT`'s benchmark after 90 s, as if it hung | That guard is no promise, and is now ten minutes for a benchmark. Any other command, and a wait for a condition, still has 90 s |
| Under that load, `KilledWriterTest`'s second opener called a store damaged that was only in use. The fault was the product's: it reads the log before it has the lock, and the owner overtook it | If the witness has moved on while the log was read, the store is in use (`LiveLogTest`) |
| On two busy cores, `FailoverIT` found a stack trace in a log. That too was the product's: a home server that stepped down accepted a gateway's connection while its network thread was ending | The listening socket is closed first (`NetworkTest`) |
| The suite now fills every core, and the lab's nodes run at niceness 10 | `ProcessesIT` and `FailoverIT` run at niceness 0, the Summits at 3, other tests at 10, and other simulations at 19 |

`FailoverIT`'s 10 s for a takeover is a promise about real time, which no virtual clock can check. A lease runs out by the wall clock, so forgiving the waits for a core would weaken that test.
It and `ProcessesIT` passed both runs that were made under a load of 80 to 100 on 32 cores.
A fixed pattern of losses would end the failures by chance, but only by no longer trying the runs of losses that cause them.
Left to try: heed such answers in larger crowds too, where the same questions go unheeded. That needs the large scenarios on several seeds.

`ComplaintsIT` failed once when a read got no reply, just after the test had zeroed the database under its node. A node stops when it finds damage, and the test had assumed that it would answer that read first.
The read may now fail too. The node must still exit with 1, and say in one line that it is damaged.

**Four more failures, each seen once.**

| Test | Cause | Fix |
| --- | --- | --- |
| `SavedStoresTest` | The test makes each `ALTER TABLE` sleep for 5 s, three went in one round trip, and the writer gave up after 15 s. So it passed or failed by milliseconds. The fault was the product's: a long history's migration would have been given up in the same way | A migration has no time limit. A lost lease still ends it |
| `SeveralServersIT` | A second way to draw ports had been written, which released them before use | There is one, `ReservedPorts` |
| `LargeVenueIT` | Its locator matched a passing notice as well as the room, which fails at once. It was first written down as a phone that never got the announcements, without reading the log to its end | The locator matches only the room |
| `ProcessesIT`, the power cut | The survivors' p90 was 11.2 s, against 10 | None |

The last was simulated on 500 seeds, with the same faults and the same statistic, and 14 were over 10 s. So the earlier estimate of one build in 300 was ten times too low.
In most of the twelve worst, a phone missed one message just before its power cut, and the author's next three wait for it. After its start the phone waits for three round trips and a second for a digest before it asks, and asking takes two round trips more.

Asking at once where the crowd is under ten was tried on 600 seeds, with the power cut at 14 s and the start at 18 s. The rows are from builds that also differ in other ways.

| Build | Seeds over 10 s |
| --- | --- |
| `06b0d33a` | 14 |
| Every node asks at once after its start | 5 |
| Only one that is restarted on its own store ([the patch](k13-ask-at-once.patch)) | 11 |

The first broke `TrickleTest`, `OtherHubTest` and a case of `DiskTest`, which expect a new node to keep quiet, and the second gains nothing that 600 seeds can show. Neither was kept.
The test takes its p90 from about 50 waits, so one message that is lost twice can decide it, with the three that wait behind it. Left to try: repeat a request sooner among few, or pool several runs.

Traces of the worst seeds then showed a larger cause. Among a few phones, a lost frame is asked for as late as in a crowd, where others may ask first. These trials apply to live talk among under ten neighbours.

| Trial | Seeds over 10 s, in 1,000 |
| --- | --- |
| None | 32 |
| The first request goes twice | 27 |
| Its answer does too | 21 |
| Only: it waits half a round trip at most | 10 |
| All three | 8 |
| All three, with a quarter of a round trip ([the patch](k13-few-phones.patch)) | 5 |

Turning sooner from a silent source gained nothing. The patch was not kept, since two cases of `OverloadTest` with ten phones then fail: a full channel cannot bear the copies.
The patch now applies only on Bluetooth, while the channel is not congested and under 1.2 events come in a second. That still gives 5 in 1,000, and `OverloadTest` passes. With a bound of two events a second, ten phones took 3.09 times the messages' bytes.
It is not in yet. With it, `RecoveryTest.aWipedPhoneIsNotConvincedByANeighbourWhoLacksAsMuch` fails: the phone stops saying that it is catching up before it has the last message. That has not been traced, and the large scenarios have not been run with it.

`TwoPhonesTest` failed in 2 of 26 runs on a busy machine, over advertising alone. It moved its emulated air on the thread that also asked for the directory, and that call waits for the neighbours. So the air stood still for up to 16 s at a time. The call now has a thread of its own, under the same limit, and 18 of 18 runs passed.

`FailoverIT` took 12.5 s over a freeze, against 10, and that had been put down to a busy machine. The record of calls showed another cause. The standby was up after 5.7 s, and then refused its guests as "catching up" about half of the time:
for ten minutes after a start, any known gap held up each guest's first message, and a gateway's talk opened one ten times a second. Each refusal cost the client a second at the frozen server.
A server that has taken over an unbroken database now stops doubting once it is level. The first guess, that the wait for that proof was too long, was wrong: it takes half a second.

`CrowdOfStrangersTest` once took 51.5 s against its limit of 20, in a JVM that it shared with 33 other classes. The same commit and seed passed alone, so that simulation does not repeat exactly. The cause has not been found. It now has a JVM of its own, as every slow class has. These were ruled out:

- Seventeen runs, on one, two and four threads and with three of the JVM's ways to draw identity hashes, gave the same 258,716 lines. Each caught up in 6.6 s.
- A JVM whose `HashMap` reported each walk over keys with identity hashes found none in this test. In the fuzzer's venues it found eight places, and the order seems to matter in none.
- The static fields of `room`, `sync`, `node` and `lab` were read, with the stores that simulated nodes share. None that a simulation uses is written to.
- `Set.of` and `Set.copyOf` are walked in an order that each JVM draws anew, which a watched `HashMap` does not show. Their uses in the simulated code were read, and none was found whose order matters in this test.
- An event's id covers its signature, so the shared checks cannot give a damaged copy's answer for the true one. No simulated code has a soft or weak reference, or a thread-local.

So the cause is still not known. Each run of a `Plan` now prints a hash of its record, and the next difference will show in two logs.
