# Where the time goes

[Later runs on one machine](venue-on-one-machine.md) show what was gained since.

## The questions for rented machines

1. **Does the whole venue keep its promises on the gateways that the manual asks for?** It [failed on gateways of one core](venue-on-one-core.md). With its phones and its crowd it needs 200 cores, and one machine cannot cut a disk's power.
2. **What gives first** when the rate and the joins go beyond the target?

**The last run lost nothing, and its p99 of talk to phones stayed under 5 s in every stage. But it failed its check:** one phone of 300, which was still fetching a large room, had two members too few. The run before it passed.

## The venue

[`bench venue`](../docs/load-test.md), on 32 rented virtual machines. Their network is tunnelled, and their speeds differ. In the last run their hosts took 4% to 30% of the time.

| | Machines | |
| --- | --- | --- |
| Home servers | 3, of 8 cores | 15,000 browsers. The line to the venue has 100 Mbit/s and a round trip of 20 ms |
| Gateways | 8, of 4 cores, held to 4 GiB | 15,000 browsers, and the phones. That is [the manual's sizing](../docs/operations.md) for four halls, each with two gateways that can take all of it |
| Phones | 15, of 8 cores | 300 processes. The 20 on a machine share 13 Mbit/s, but hear each other's multicast unshaped. Only one machine's phones dial the home servers, with a round trip of about 65 ms, and they keep that line in every cut |
| The browsers' shares | 6, of 4 cores, and of 8 in the last run | Scripts that speak as the app does |

Every server starts with 2,040,000 events. All phones start empty, and hold 26 million events among them when the talk ends. All sign in at once, and from 100 s on 6,000 of them send 50 messages a second to 1,000 uneven rooms, for 350 s.
The faults come singly, and then all at once: 5,000 more join the phones' room, a second home server loses its power, the first hub is destroyed, and the uplink is cut for 30 s.

## The check

The benchmark could not read a server with two million events in its three minutes. A busy server gives one user 256 kB a second (`ReadThrottle`), and the reader took pages of 1,000 stored messages from every lively room.
It now asks for one message more than the run has sent to the room, and waits a minute for each request. On one machine it timed out before, and then took about 35 s.

## The runs

In all four, every reader got every message once and in order, and the nine surviving servers had one history. Three [faults of sync](long-backfill.md) were mended between them.

| | Seed | The code | The p99 to phones, by stage | Phones with too few members |
| --- | --- | --- | --- | --- |
| 1 | 6601 | Before the mends | 1.0 to 3.0 s | **13** |
| 2 | 6601 | With two of the mends | 1.6 to 4.2 s, but **16 and 28** in two stages | **6** |
| 3 | 6601 | With all three | 0.9 to 2.7 s | None: the check passed |
| 4 | 6602 | `5aeecb40` | 1.5 to 4.6 s | **1** |

- **Run 2's slow stages were most likely the rig's.** One share's machine lost half of its time to its host, and its senders waited up to 47 s for answers that the two other shares had from the same servers within 2 s. The benchmark did not show that share as late, and now times its sending threads.
- **Run 4's phone** held about a tenth of a room of 259,000 events, and said that it was catching up. [A room with a gap](../docs/windows.md) lacks the members who have said nothing in what has come. It had them all when we asked 78 s later. The check waits only for the keynote's members, and was left as it is.

## The table

This is run 4, in seconds. A phase's figures are of machines, or of the people of the middle share, and a request's are of deliveries.

| Phase | Limit | Half | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| A server starts, with the launcher's first rehearsal | 0.4 | 22 | 30 | 52 | One gateway, which was not traced |
| Browsers at home are reading | 14 | 69 | 71 | 81 | They queue for the node's one thread, and the hosts took a fifth of these machines |
| Browsers at gateways are reading | 14 | 68 | 70 | 73 | The same thread, which also feeds phones |
| Phones are reading | | 38 | 42 | 44 | Their machines were nearly full |
| Servers have all the sign-ins, from the start | 14 | 76 | 140 | 140 | Three gateways lacked their last 80 to 230 events for a minute, which was not traced. In runs 2 and 3 the last took 100 and 80 |
| Servers have the 5,000 joins, after the last | 0.01 | under 2 | under 2 | under 2 | |
| A home server is up to date after its power is back | 0.4 | | | 26 | Its start. It took 9 s in run 3 |
| Servers are up to date after the uplink is back | 0.3 | under 2 | under 2 | under 2 | |
| The same after all faults at once | 1 | under 2 | 19 | 19 | The home server's start |
| Phones have the keynote's members, after the talk | 20, which the check first waits | 23 | 30 | 73 | Not traced. In run 2 it was 254, for [two events with one hint](long-backfill.md#what-is-left) |

| Requests: typical, 90%, slowest 1%, the last | Home to home | Gateway to gateway | To phones | A send's answer |
| --- | --- | --- | --- | --- |
| Limit | 0.01 | 0.01 | 0.02 | 0.003 |
| The first 20 s of talk | 0.25, 0.54, 1.6, 2.2 | 0.17, 0.43, 1.3, 1.5 | 0.42, 1.0, 2.3, 10 | 0.14, 0.41, 1.0, 1.9 |
| Calm | 0.22, 0.49, 0.72, 1.0 | 0.17, 0.36, 1.3, 2.0 | 0.41, 1.0, 2.2, 7.7 | 0.12, 0.34, 0.65, 1.8 |
| 5,000 join one room in 20 s | 0.20, 0.41, 0.65, 0.98 | 0.28, 0.61, 0.96, 1.6 | 0.72, 1.5, 3.3, 13 | 0.16, 0.38, 0.67, 4.4 |
| The next 20 s | 0.14, 0.42, 0.92, 2.1 | 0.16, 0.42, 0.69, 1.2 | 0.53, 1.2, 2.9, 12 | 0.08, 0.31, 0.62, 0.92 |
| A home server loses its power | 0.07, 0.23, 2.3, 3.9 | 0.08, 0.23, 0.57, 1.6 | 0.28, 0.88, 2.4, 5.9 | 0.05, 0.17, 0.82, 2.4 |
| It starts again | 0.04, 0.09, 0.14, 0.30 | 0.09, 0.25, 0.42, 0.58 | 0.27, 0.84, 2.7, 7.7 | 0.04, 0.12, 0.30, 0.47 |
| A gateway is destroyed | 0.04, 0.09, 0.17, 0.75 | 0.14, 0.32, 1.0, 4.5 | 0.27, 0.81, 3.3, 8.1 | 0.04, 0.17, 0.36, 2.7 |
| The uplink is cut for 60 s | 0.04, 0.15, 0.47, 0.99 | 0.05, 0.12, 0.40, 1.1 | 0.19, 0.58, 1.8, 5.6 | 0.03, 0.10, 0.37, 1.7 |
| It is back | 0.08, 0.26, 0.69, 0.96 | 0.07, 0.26, 0.58, 1.7 | 0.17, 0.60, 1.6, 6.8 | 0.04, 0.21, 0.62, 1.6 |
| All at once | 0.24, 13, **26**, 32 | 0.12, 0.75, 2.6, 8.2 | 0.50, 1.7, 4.6, 13 | 0.06, 1.2, 4.0, 5.6 |
| The power and the uplink are back | 0.12, 0.51, 1.5, 3.4 | 0.08, 0.40, 1.4, 2.4 | 0.16, 0.73, 1.9, 7.1 | 0.04, 0.34, 1.3, 1.9 |
| The last 30 s | 0.12, 0.28, 0.51, 0.79 | 0.08, 0.19, 0.36, 0.78 | 0.17, 0.49, 1.5, 4.0 | 0.06, 0.20, 0.40, 0.67 |

Of about 17,650 sends, 32 were refused as overload, and 29 of those in the combined faults and just after. So were 1,016 tries to join, which were made again. Browsers moved 18,000 times.
While the uplink was cut, the phones' mobile data carried talk from home to the gateways with a p99 of 0.8 s.

| Per cent of the cores, over each stage | The node's thread | Other threads' own work | Compiler and collector | Sending, in the kernel | The store, in the kernel or on disk | Idle | Taken by the host | The node's thread was running |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Gateways, the arrival | 16, of its 25 | 8 | 6 | 2 | 3 | 44 | 12 | 83% of the time |
| Gateways, calm | 17 | 4 | 3 | 2 | 3 | 53 | 8 | 79% |
| Gateways, the 5,000 joins | 17 | 6 | 4 | 3 | 3 | 45 | 13 | 85% |
| Gateways, all at once | 15 | 7 | 3 | 3 | 2 | 55 | 4 | 69% |
| Home servers, the arrival | 7, of its 12.5 | 7 | 3 | 2 | 2 | 52 | 21 | 78% |
| Home servers, all at once | 5 | 7 | 3 | 4 | 2 | 53 | 19 | 58% |
| Phones, the arrival | 44 | 4 | 8 | 1 | 7 | 18 | 18 | |
| Phones, the 5,000 joins | 62 | 4 | 10 | 1 | 5 | 4 | 12 | |

The rest is the tunnel and the sampler. So **one thread of each server was busy, and so were the phones' machines.** Neither waited for the other.
A gateway used under two of its four cores, so **the manual's sizing is enough,** and more cores would not help. Gateways of two cores were not run through the faults.

Both [the method and the limits](venue-on-one-core.md#the-table) are those of the earlier runs. The arrival's limit is the 13 s in which one core checks 30,300 enrolments and joins, and a second for the server's own guests.

## Beyond the target

One run with the code of run 2, and no faults. **We failed to fetch the browsers' records,** so it has only the phones' figures and no whole check. All eleven servers held as many events within 10 s of the end.

| Messages a second | To phones: typical, slowest 1% | [Before](venue-on-one-core.md#beyond-the-target), with gateways of two cores and 30 phones on a machine |
| --- | --- | --- |
| 50 | 0.23, 2.0 | 0.52, 2.1 |
| 200 | 0.35, 2.1 | 0.63, 3.8 |
| 400 | 0.59, **5.2** | 0.72, 12 |
| 50, while 15,000 join one room in 20 s | 0.79, 3.5 | 1.4, 26 |
| 800 | 0.73, **7.7** | 1.3, 203 |
| 1,600 | 1.4, **29** | 1.6, 173 |

The phones give first, at about 400 a second. At 1,600, two gateways fell 10,000 and 14,000 events behind, and caught up within 30 s.
No reader on a phone lacked a message that another had, and all phones had the same talk. So the two messages that one phone lacked before did not recur, and their cause is not proved. It may have been [a loss behind a long backfill](long-backfill.md#nothing-looked-at-the-newest-events). 37 phones had too few members, since this run came before the third mend.

## What stands in the way

1. **Phones fetch their rooms' whole past,** up to 270,000 events, which takes four to ten minutes or more. In a profile of calm, that was half of a gateway's node thread: reading each event by its hint, and deflating. Half of such a phone's own thread checks signatures. Until it ends, the room's members may be too few.
2. **A backfill can rest for 40 to 60 s** after the loss of the uplink or of a gateway. We saw that on three phones, and did not trace it.
3. **A home server that has just started is slow to take a crowd.** In the combined faults, 5,000 browsers moved to the one that had been idle since its power cut. It was compiling, and its host took over a third of its time. Talk between home browsers had a p99 of 26 s, where runs 1 to 3 had 8.3, 2.4 and 5.3 s. We did not separate the two causes.
4. **Every server checks every sign-in on its one thread,** so the arrival takes five times its limit while half of the cores are idle.
5. **The passes over the store** take a fifth of a server's node thread in the first minutes: one checks the rows, and one looks for files.
