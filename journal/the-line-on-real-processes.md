# Why the line was slower on real processes than in the simulator

**The problem.** [The shared line](one-line.md#on-real-processes) missed two limits that the simulator met, and one run on starved cores ended with unequal servers.

**The method.** A throwaway build logged each frame on a stream with its items and queues, and each packet on the line with its wait. Unless it says otherwise, a figure below is of one run on four cores of a busy machine.

**The floor.** At 50 messages a second the events take 37 kbit/s each way, and the line carried 67 to 73 with all headers, logs and pings. Half a round trip and half the gathering are 0.35 s. The median is 0.41 s, so TCP's buffers and TLS were never the cause.

## What was found

| What was seen | Cause | Mend | Before | After |
| --- | --- | --- | --- | --- |
| The p99 from home, on 256 kbit/s | **The benchmark.** It killed the carrier as the stage ended, with 2% of that stage's talk on its way there. Talk to home was already on the line, and so was not late | The kill comes 3 s into its own stage, which so has 3 s of healthy talk | 3.7 s | 0.64 s |
| Waits of 6 s on 100 kbit/s | Each gateway that stood by asked for a receipt for every event that it had from the local network: 48 kB in one burst. The simulated stories ended before the 45 s after which they ask | The home server's mark in the gateway's log stands for those | Talk's p99, 6.8 s | 0.97 s, and announcements 0.8 s |
| A takeover's events crossed several times | A repeated request was answered again while the first answer waited for the window | That wait counts as part of the round trip | 649 events for 225, simulated | 241 |
| Eight halls fetch a file each on 100 kbit/s | Pieces of 16 kB, and a least window of 5 kB on each stream | Pieces follow the window, and a stream that stands by may shrink to one packet | Announcements took 3.4 s, simulated. With 40 kB each, the files had not come in 180 s | Under 3 s, and all come |
| A file beside a backlog | They shared a class | One piece in 2 s | 164 kB of it crossed first, simulated | 66 kB |
| The backlog took the window from what new talk rests on | The lane refilled from the backlog between two polls of the needs | The lane asks the needs first. By itself that sent more twice, so an answer now cancels the backlog's order | 7,978 events crossed, simulated | 6,855 |
| A home server kept a dead gateway's stream for 67 s | A gateway that is catching up sends no summary, and so passed for a resting phone | The exchange of logs shows that it is a gateway | | Not measured |

Two home servers behind standby streams worked as they were (`StandbyStreamsTest`).

## The unequal servers

Three starved runs of the old build all ended unequal. In the one that was logged, two gateways began to carry beside the carrier, most likely because slow joins on the local network made them distrust it. Three copies with their repeats filled the line, and the queues held up to 127 kB. The judge then read the histories 10 s after the talk, with the backlog still crossing. No event was seen to be lost, but the old build was never watched until it was level.
A gateway now excuses the carrier while the local network brings catch-up, and the judge waits for quiet. On two cores, seed 11 then ended equal and met every limit, with a p99 of 2.2 s. Two sends in that run were refused with 403, which was not traced.

A run with a backlog reported 253 messages missing at 36 readers, though all servers agreed. The load test's reader stopped scrolling at the first page with nothing new, where a limited timeline tells a client to read everything again. It now does so for a room in which it lacks something, which no real client could know. That this was the cause is inferred.

## What the change uncovered

- With fewer receipts on the line, `CutGuardTest` had a ban signed too early. A home server that catches up names ever newer tips of its own, and two such rounds passed for a subject who writes on. A round now counts only if it names none of the last round's lacking tips.
- Asking Android's TLS library for the session, from a key manager, ends the handshake.
- `FilesTest` compared two p90s where the air loses 8 to 10% of the talk, so any new draw could fail it.

## 180,000 events behind: still missed

On 32 quiet cores, with four gateways, 20 Mbit/s and the outage's talk said at 2,000 a second, new talk had a p99 of **17 and 20 s from home, and 27 s to home**, on two seeds. The limit is 2. The home server's history could not be read in either run, most likely for all the readers' scrolling, and in one 7,245 deliveries were missing when the readers gave up. So these runs do not show that nothing is lost.

The talk of the outage's last seconds counts as new, and its authors' past is nearly the whole backlog. It now has a lower rank than new talk. With it, 30,000 events behind had a p99 of 1.6 and 1.5 s, at two gateways and 20 messages a second.
It may not be enough: here every talker also talked in the outage, so new talk needs about 3,000 events a second each way, and a server took in about 3,600. The limit was set for a backlog by other people.

With that rank, on 16 quiet cores each, both runs below ended with every message at every reader and equal servers. Each takes up to ten minutes, of which the stages are two.

| New talk's p99, s | From home | To home | Announcements |
| --- | --- | --- | --- |
| The backlog is by others, seed 1250 | 1.99 | **2.03** | 0.92 |
| Everyone talked in the outage, seed 1251 | **9.3** | **19.7** | **4.3** |

The line carried 4 to 9 Mbit/s of its 20, so the servers' intake is most likely the limit. A profile of a smaller run was flat. In that run's log the two directions took turns, for about 10 s each, which was not traced.

## The storm

Its misses were in talk from the home server to the home server's own browsers too. The load test's process stood still for 0.3 to 0.8 s at each collection, while the home server's longest pause was 0.1 s. It now runs under G1.

| p99 to phones, in s | Calm | The joins | After | A gateway dies |
| --- | --- | --- | --- | --- |
| Limit | 0.5 | 1 | 1 | 4 |
| The serial collector, seeds 701 and 703 | 1.37, 0.55 | 2.13, 1.49 | 1.73, 1.74 | 3.05, 2.41 |
| G1, seed 811 | 0.26 | 0.28 | 0.25 | 2.83 |
| G1, seed 812, on a starved machine | 0.72 | 0.77 | 0.48 | 2.92 |
| G1, seed 1201, on 12 quiet cores | 0.32 | 0.45 | 0.23 | 3.46 |
| G1, seeds 1241 to 1243, side by side on a quiet machine | 0.18, 0.18, 0.18 | 0.32, 0.37, 0.56 | 0.24, 0.22, 0.50 | **4.08**, 3.33, 3.01 |

With 100 phones, 20 Mbit/s and 5% loss, and the serial collector, the p90s were 0.16, 0.30, **1.41 and 1.11 s**, for a limit of 1. All nodes agreed. With G1 on the starved machine they were 0.6, 3.1, 3.4 and 2.6 s, and on 20 quiet cores 0.08, 0.61, 0.28 and 0.72 s. The phones alone take 12 cores while they fetch the joins.

## The outage with browsers on both sides

`bench split` has two gateways, 400 browsers, four phones on the Wi-Fi with streams of their own, and four more with mobile data, of which the busiest is killed. It has no Bluetooth. On seed 501 nothing was lost, and the longest wait was 10 s after the uplink failed and 15 s after the kill.
Mobile data took 1,030 and then 801 bytes for each message, where one copy with its headers is about 320. All the phones with mobile data paid, and not only the bridge. [Three mends](one-trunk.md#mobile-data-on-real-processes) have brought that to 1.5 to 2.3 copies.

## What failed

The final runs on three new seeds shared a machine whose cores waited for their host for longer than they worked, and too many ran side by side. Those of the line, the backlog and the split are void as timings: waits reached 176 s.
They do show that overloaded servers, between which browsers keep moving, give a sender's messages out of turn (22 to 668 deliveries a run). One run lacked 49 deliveries at its end. [The first is traced](overtaken-after-a-move.md#a-second-cause-which-was-traced).

## The 49 deliveries

That run's record is gone, so `bench line` was run with one to three servers at a time stopped, and each reader's moves logged. With stops of up to 5 s, three runs with some 3,500 moves lacked nothing. With stops of up to 22 s, deliveries were missing, for two reasons that both lie in the benchmark.

- **A reader scrolled back only once.** Those whose logs were read had moved again after that, and been given a limited timeline, which they left unread. They now scroll after each.
- **A share stops after 25 s without news.** In one run the gateways stood still for longer, so the home server's readers stopped, and its history was read, as the backlog began to cross. This is left as it is.

After the first mend, one run with such stops and 750 moves ended whole, and the other is the run just described. No loss by a server was seen. That the 49 had one of these causes is inferred.
