# Repairing losses on a broadcast link

Figures are from the simulator, mostly of one or two seeds, taken while the design moved. [The baseline](baseline.md) has the settled ones.

## The problem

At 10% loss, 100 phones need 2.74 copies of a frame before any header or request. The budget is 3× for everything.

## Three designs, on the same traffic

Simulated. The median of seeds 1 to 3 for the first two, and of seeds 1 to 10 for the third. Times are in seconds. Frames are the mean in the hall, with the
share of the busiest node, which is the hub. CPU is the whole simulation's, on a busy machine, so it is good to about a third.

- **On request** (`e804172`, removed in `965e89a`): the hub names events, and sends a plain copy of what is asked for.
- **Eleven names** (last at `1bfb9c5`, removed in `a593ae1`): each repair names the up to eleven events that it mixes.
- **Numbered stream** (`f52b8ae`): see [sync](../docs/sync.md). Kept.

| Scenario | Design | Airtime | p90 | p99 | Caught up | Frames (hub's) | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `crowd` | on request | 5.16× | 5.5 | 10.2 | 13.0 | 5,943 (15%) | 10 |
| | eleven names | 2.47× | 2.4 | 7.9 | 14.2 | 1,877 (31%) | 7 |
| | **stream** | 2.21× | 2.3 | 7.9 | 11.6 | 1,523 (31%) | 10 |
| `crowd-quiet` | on request | 5.85× | 5.7 | 11.0 | 13.0 | 1,684 (14%) | 6 |
| | eleven names | 2.94× | 3.6 | 20.0 | 18.2 | 494 (40%) | 6 |
| | **stream** | 2.58× | 2.9 | 31.2 | 19.5 | 433 (39%) | 6 |
| `crowd-wifi` | on request | 5.21× | 0.19 | 0.6 | 0.7 | 3,653 (19%) | 8 |
| | eleven names | 2.88× | 0.03 | 1.4 | 1.2 | 1,466 (32%) | 6 |
| | **stream** | 2.55× | 0.05 | 1.7 | 1.5 | 1,286 (30%) | 10 |
| `keynote` | on request | 5.11× | 8.2 | 16.4 | 37.9 | 6,371 (27%) | 65 |
| | eleven names | 2.28× | 1.9 | 6.0 | 15.9 | 2,682 (24%) | 30 |
| | **stream** | 1.90× | 1.6 | 4.1 | 13.7 | 1,931 (23%) | 45 |

With eleven names, some listener always used up an event's repairs, and then each one asked for its own events. The stream has no such edge, and
one request serves all. It costs up to half as much CPU again, and in a quiet crowd the slowest hundredth wait longer.

The keynote's catch-up still ranged from 8.5 to 17.8 s: the last one or two phones waited 4 s for their turn to ask, twice. After a rush, requests now go
sooner and twice, and a rest begins with more mixes the larger the crowd. Then six seeds, with the five slowest, took 8.5 to 11.2 s, at 1.90 to 2.06×.
On 34 seeds `crowd-quiet` then took 2.45 to 2.81×. All caught up within 23 s but one, at 28.7 s against 30.

## Airtime against the wait

The goals for `crowd` are 2.0×, a p90 of 2.5 s and a p99 of 5 s. No setting met the first or the last. Means of three seeds:

| First rate; patience in events | Airtime | p90 | p99 |
| --- | --- | --- | --- |
| 0.22; 60 | 2.07× | 4.2 | 19.8 |
| 0.30; 30 | 2.11× | 3.0 | 11.5 |
| **0.34; 20** | 2.21× | 2.3 | 7.6 |
| 0.34; 15 | 2.27× | 2.2 | 6.9 |

The p90 matters most, so the third was kept. Mixes are now only about 0.4× of it. The authors' own frames are 1.2×, and the rest is what the hub misses,
names, receipts and beacons. On Wi-Fi twice the patience gave 2.43× with a p90 of 0.38 s. Sharing one hint between a receipt and a name would save about 0.03×, and was not built.

## What went wrong

- **Wider rows were worse.** With 10 cells a row `crowd-quiet` took 2.89×, with 9 2.67×, and with 8 2.61×. A mix's frame needs room for the names that make it useful.
- **Waiting longer did not help a quiet crowd.** 100 s of patience cost as much as 60. Every pause must be flushed, since it may be the last.
  A longer pause before the rest, and fewer digests, did help.
- **Sending again without evidence.** An author who resent whenever its receipt was late did so for 143 of 600 messages, where the hub had missed 60.
  It now waits for a later frame of the hub's. It cannot be left to claims: a receipt from home ends those, and the hub then lacked an event for 15 s.
- **A rush lowered the rate.** Each row lowers it a little, and 700 came before anyone could complain.
- **Bursts of loss.** Three mentions in consecutive frames are lost together. Each request for names also asked for mixes, and got the whole index: 3.45× with bursts
  of 4. Now it is 2.8× (one seed; the baseline took 3.5×). Bursts of 32 take 4.6×, and 30% loss 4.0×.
- **A newcomer waited for the stream,** which could not bring it 70 rows: 95 s to catch up under attack. And a restarted phone sat out its patience, so that the p99 of `faults` was 50 s.
- **A mix was checked before the names behind it in the frame were read.** Under false names, all twelve phones then stood in for the hub.
- **Requests for more drew on the newcomers' reserve,** and a stranger got 39 times what it sent. They now have an allowance of their own.
- **A digest in a mix's frame** was compared before what the mix yielded was stored, and set off needless questions.

## The end of the talk, under bursts of loss

In three runs of [the sweeps](sweep-plots.md) at `bd599e9`, one phone was still behind when the run ended, 40 s after the talk. We traced their frames, and those of
later failures. No phone was stuck for good, but there were three ways to lose half a minute.

- **Deaf on a quiet channel** (bursts of 4, seed 304; of 32, seed 304). The simulator counts a burst in frames. After the talk there is less than one frame in two seconds, so
  a dozen lost frames last 20 s. The phone asked for a hub once, and then took the seat itself. Now it calls the hub until it hears anything (`LivenessProbe`).
  Against a fade that lasts a fixed time the calls would only find its end sooner. Here they also shorten it, so the model flatters them.
  A phone that has walked away sends 96 small frames in vain, and stands for the seat about 20 s later.
- **A hub with no answers left** (32, seed 302). Requests for names had used up the allowance during the talk, and a rest earned only eight. The listener asked six times
  before it asked by name, and every stray mix began that count again. Now it asks by name after two requests, and a rest also earns a quarter of a frame for each row since the last.
- **Names that did not say that the stream rests** (32, seed 337, after the other changes). Whoever had asked for them waited 14 s for running mixes that would not come.

| At 10% loss | Seeds | Behind after 40 s | Airtime, median (worst) | p99, median |
| --- | --- | --- | --- | --- |
| Bursts of 32, before | 331 to 342; 351 to 362 | 5 of 12; 6 of 12 | 6.0× (8.3); 6.2× (18.7) | 20 s |
| after | the same | 0 of 12; **2 of 12** | 5.2× (6.1); 5.2× (6.0) | 17 s |
| Bursts of 4, before | 331 to 342 | 0 of 12 | 2.87× (3.26) | 9.1 s |
| after | 331 to 342; 351 to 362 | 0 of 24 | 2.9× (3.14) | 9.3 s |

Nothing was tuned on 351 to 362. Its two misses, which we did not trace, catch up after 42 and 53 s in a longer run. The three runs above now take 13 to 22 s.
`crowd` stays at 2.2×, and `crowd-quiet` takes 2.70× (2.83 at worst, of ten seeds).

What did not work:

- **Letting a request pay for its own answer,** as other requests do. With bursts of 32 it cost about 0.4× more, and nobody caught up sooner.
- **Three times the allowance** took the p99 from 19 to 14 s, but a stranger could draw it too. **Asking by name after one request** gained a few seconds, and took `crowd-quiet` to 2.92×.
- **The slow hundredth of a quiet crowd is not mended.** Its wait is bought with air, and the 3× is a promise. `crowd-quiet`, on five or ten seeds:

| Longest patience; longest pause | p99 | Airtime, mean (worst) |
| --- | --- | --- |
| **50 s; 15 s** | 31 s | 2.70× (2.83) |
| 50 s; 10 s | 23 s | 2.83× (2.93) |
| 30 s; 15 s | 24 s | 2.87× (3.11) |
| 20 s; 15 s | 20 s | 2.87× (2.96) |
| 12 s; 15 s | 17 s | 3.13× (3.22) |

## Overload

It has [a page of its own](overload.md).
