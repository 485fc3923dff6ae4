# The whole venue on gateways of one core

[Later runs](where-the-time-goes.md) had the gateways that the manual asks for.

## The questions for rented machines

1. **Does the whole venue keep its promises now, and where does its time go?** The last such run [failed](congress-machines.md), with 40 gateways and empty stores. This one has eight gateways of one core, two million events stored, and phones on shaped links. It is 311 nodes, of which the phones alone need 75 cores in a rush, and 32 cores cannot cut a disk's power.
2. **What gives first** when the rate and the joins go beyond the target?
3. **Does `congress` hold on three seeds?** Each takes 77 minutes of processor time and 14 GiB.

The first run raised another, which took the servers and the browsers again: [which of a gateway's costs can go](one-core.md), under the whole venue's events.

**The venue still fails on gateways of one core.** No message is lost from it, and its servers agree. But talk is late by seconds after each fault, and by minutes after several at once.

## The venue

[`bench venue`](../docs/load-test.md) with seed 6801, on 27 rented virtual machines. Their network is tunnelled, their speeds differ by up to a factor of 1.5, and their hosts took up to 13% of the time.

| | Machines | |
| --- | --- | --- |
| Home servers | 3, of 8 cores | 15,000 browsers. The line to the venue has 100 Mbit/s and a round trip of 20 ms |
| Gateways | 8, each held to one core and 2 GiB | 15,000 browsers, and the phones |
| Phones | 10, of 8 cores | 300 processes. The 30 on a machine share 20 Mbit/s, but hear each other's multicast unshaped. One machine has mobile data |
| The browsers' shares | 6, of 4 cores | |

Every server starts with 2,040,000 events. **All phones start empty,** and fetch 29 million events among them during the run. All sign in at once, and from 100 s on 6,000 of them send 50 messages a second to 1,000 uneven rooms, for 390 s.
The benchmark's browsers leave a gateway sooner than the app does: after 1.6 s of silence and with no head start for their own, where the app waits 2.2 s and 0.5 more. That was left as it is.

## Three runs

| | The code | Result |
| --- | --- | --- |
| 1 | `aff6483a` | It died in the arrival, since [each enrolment moved two million entries](tiered-held-set.md) |
| 2 | With that mended | The gateways' browsers had arrived after 181 s, and then moved 85,000 times. The p99 between gateways was over 20 s in 12 stages of 13. 498 requests were never answered, and readers lacked 414,511 deliveries when their shares ended |
| 3 | `b26b7ed7`, with [the changes for one core](one-core.md) | The table below. Every request was answered, and 144 of 19,785 sends were refused |

The check of run 3 failed on four counts.

- **Nine deliveries came after a later message of the same sender,** all in one share of gateways' browsers. That was not traced. Our guess is a reader who was still filling a gap when it moved to a gateway that was behind.
- **29 phones had one to 265 members too few** in one room, five minutes after the talk. Each had every message. 78 phones were still fetching history.
- Readers lacked 1,069 deliveries. All were of the first 24 s, when those readers had not yet arrived, and a newcomer does not scroll back.
- Nine servers' histories were not read within the benchmark's three minutes. A script on each machine then compared all 1,002 rooms' talk of the run and their state: all ten servers were equal, in runs 2 and 3.

## The table

Times are in seconds. A phase's figures are of machines, or of the people of the middle share, and a request's are of deliveries.

| Phase | Limit | Half | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| A home server starts | 0.4 | 8 | 14 | 14 | A slower machine: it was also the last to copy its store |
| A gateway starts | 0.4 | 18 | 26 | 26 | The same |
| Browsers at home are reading | 2 | 53 | 62 | 66 | They queue for the node's one thread, which also feeds phones |
| Browsers at gateways are reading | 14 | 110 | 124 | 135 | More work: the first hub passes on all events. Its browsers hold the shares' places at the door |
| Phones are in their rooms | | 31 | 50 | 85 | Their machines were saturated. In run 2, servers were also still reading the rooms' hints |
| Servers have all the sign-ins, from the start | 14 | under 60 | 166 | 193 | The first hub, and one other gateway that was not traced |
| Servers have the 5,000 joins, after the last | 0.01 | under 1 | under 1 | 12 | The first hub |
| The home server is level after its power is back | 0.4 | | | 9 | Its start |
| Servers are level after the internet is back | 0.3 | under 3 | under 3 | under 3 | |
| The same after all faults at once | 1 | 8 | 44 | 52 | Gateways were busy with browsers' moves |
| Phones have the keynote's members, after the talk | | 74 | 84 | 158 | Joins go last, behind their backfill |

| Requests: typical, 90%, slowest 1%, the last | Home to home | Gateway to gateway | To phones | A send's answer |
| --- | --- | --- | --- | --- |
| Limit | 0.01 | 0.01 | 0.02 | 0.003 |
| The first 30 s of talk, in which browsers still arrived | 0.06, 0.16, 0.35, 0.8 | 21, 33, 38, 69 | 1.5, 29, 36, 89 | |
| Calm | 0.06, 0.13, 0.22, 0.3 | 0.41, 2.8, 8.3, 31 | 0.69, 2.0, **7.6**, 93 | 0.06, 0.66, 5.0, 8.4 |
| 5,000 join one room | 0.08, 0.32, 1.2, 1.6 | 0.50, 0.98, 1.6, 17 | 1.4, 2.8, **5.9**, 59 | 0.09, 0.53, 1.3, 2.0 |
| A home server loses power | 0.05, 0.16, 2.0, 3.3 | 0.34, 1.6, 5.7, 22 | 0.55, 1.4, 3.7, 14 | 0.06, 0.47, 2.3, 6.2 |
| A gateway is destroyed | 0.05, 0.14, 0.26, 0.4 | 0.19, 0.63, 2.9, 9.7 | 0.47, 1.2, 3.5, 6.8 | 0.04, 0.24, 1.0, 3.1 |
| The uplink is cut for 60 s | 0.03, 0.10, 0.14, 0.4 | 0.25, 0.81, 3.7, 14 | 0.57, 1.5, 3.9, 10 | 0.03, 0.35, 1.3, 5.0 |
| It returns | 0.03, 0.10, 0.78, 1.3 | 0.13, 0.28, 0.55, 1.0 | 0.44, 1.2, 3.2, 8.1 | 0.03, 0.14, 0.65, 2.2 |
| 5,000 joins, the uplink, and the power of a home server and a hub | 0.04, 0.49, 5.2, 8.2 | 1.1, 8.5, 120, 146 | 1.6, 4.8, **25**, 76 | 0.09, 0.77, 3.4, 74 |
| The 30 s after they return | 0.04, 0.14, 0.58, 1.1 | 1.7, 31, 66, 120 | 0.76, 3.5, **37**, 70 | |

The aim for phones is a p99 of 5 s. While the uplink was cut, 30 phones' mobile data carried the talk from home to gateways with a p99 of 3.4 s, where it once waited for the line's return.

| Per cent of the cores, up to the 90% | The node's thread | Other threads' own work | Compiler and collector | Sending, in the kernel | The store, in the kernel or on disk | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Gateways, the arrival | 48 | 10 | 26 | 4 | 5 | 3 |
| Gateways, the 5,000 joins | 43 | 13 | 17 | 8 | 6 | 6 |
| Gateways, one destroyed | 37 | 17 | 12 | 9 | 6 | 11 |
| Gateways, all at once | 39 | 20 | 15 | 10 | 5 | 1 |
| Home servers, the arrival | 7, of its 12.5 | 8 | 5 | 2 | 2 | 59 |
| Home servers, the 5,000 joins | 7 | 5 | 2 | 2 | 2 | 69 |
| Phones, the arrival | 61 | 6 | 14 | 1 | 4 | 3 |

The rest is the tunnel, the sampler and the host. A gateway's node thread also waited for its core for a third of the time, and a home server's waited for the disk for a tenth. So **the machines were busy, and did not wait for each other:** the gateways' cores, one thread of each home server, and the phones' machines, which gave each phone a quarter of a core.

**How it was measured.** Each machine read every thread's user, system and run-queue time from `/proc` once a second, and the node thread's state 50 times a second. A server counts as level once it holds what the fullest held 2 s before. Profiles are by async-profiler.

**How the limits were counted.** A curve operation takes 85 µs here, a write to a socket 17 µs, and a commit about 1 ms.

- The arrival: every server checks 30,300 enrolments with four operations each, and as many joins with one. That is 13 s of a core, and one more for a gateway's own guests.
- A start reads about 90 MB of summaries.
- Talk needs two commits and a write for each reader on a server, who are 250 in the largest room of a gateway. Phones add their link's delay.
- In calm, a gateway's 3,100 deliveries and its heartbeats need 8% of its core. Without phones, it takes 37%.

## Beyond the target

One run at `be0c41c0` with the same changes, and no faults. Seven gateways had two cores each, as the manual advises, which they shared with the tunnel. They then use G1. Their browsers had arrived after 85 s, and **none moved until the rate was 32 times the target's.**

| Messages a second: typical, slowest 1% | Home to home | Gateway to gateway | To phones |
| --- | --- | --- | --- |
| 50 | 0.11, 1.4 | 0.13, 0.64 | 0.52, 2.1 |
| 200 | 0.08, 0.29 | 0.34, 1.7 | 0.63, 3.8 |
| 400 | 0.10, 0.36 | 0.58, 2.0 | 0.72, **12** |
| 50, while 15,000 join one room in 20 s | 0.11, 0.72 | 0.40, 1.5 | 1.4, **26** |
| 800 | 0.10, 0.33 | 1.4, **31** | 1.3, 203 |
| 1,600 | 0.20, 0.99 | 5.1, 60 | 1.6, 173 |

The phones give first, at 400 a second, and the first hub at 800. It was 20,000 events behind after the 1,600, and level a minute later. Two sends were refused beside 64,338 messages, and a home server used 3.2 of its 8 cores.
**Its check failed too.** Every browser got everything, but readers on phones lacked 1,411 deliveries 90 s after the talk. 37 phones had too few members in a room, and one of them also two messages too few, which was not traced. The benchmark read no server's history in time. All ten held as many events, and by the script they were equal in the 160 rooms that phones were in.

## The simulations at full size

| | At `aff6483a` | Later |
| --- | --- | --- |
| `congress`, seed 9501 | 19 refusals and 15 late rooms. The last latecomer took 189 s | |
| 9502 | One unequal view, 10 refusals, 8 late rooms, 236 s | Every promise held, at `be0c41c0` |
| 9503 | Two unequal views, 17 refusals, 10 late rooms, 312 s | One unequal view at `54e598cc`. At `3bb22fcd` it missed only its last latecomer, with 123 s |
| `summit`, seeds 1 and 6811 | | Both held, at `54e598cc` and `3bb22fcd` |
| `summit-floor` | Seed 1 held | Seeds 1 and 6811 held, at `3bb22fcd` |
| `summit-links`, seed 1 | A p90 of 43.9 s, 666 views behind, 3 refusals | 13.8 s, 815 and none, at `3bb22fcd` |
| 6811 | | 50.2 s, 857 and none, at `be0c41c0` |

## What stands in the way

1. **Moves feed on themselves.** A gateway's full collection stops it for about a second, every 100 to 200 s. Browsers leave it, and each move costs handshakes, a sign-in, a first sync and pages at the next, which then pauses too. Run 3 had 80,000 moves, where the faults called for about 11,000. The app is more patient, and how it fares at this size is not known.
2. **Phones fetch their rooms' whole past,** up to 270,000 events each. In run 2 that was a fifth of a gateway's core, and it fills the phones' own. A server's ration for answers is 28% of a core, and does not yield to its guests.
3. **The first hub has about 1.5 times the work** of another gateway, and all talk passes it.
4. **The benchmark seldom reads a server with two million events within its three minutes,** though a script on the server's machine takes about 25 s. [The cause](where-the-time-goes.md#the-check) was found later.
