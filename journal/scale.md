# Chatter, the long split and the keynote

This page has the results of the first design of sync. The decisions have their own: [parcels](parcels.md), [reconciliation](reconciliation.md), [repair](repair.md), [relay](relay.md),
[overload](overload.md) and [real processes](processes.md). [The plots](sweep-plots.md) show how far the results carry.

## The problem

[The baseline](baseline.md) converged everywhere, but once it had defences (`35f353a`) it passed `crowd-quiet` on 4 seeds of 10, `rejoin` on 5, `rejoin-bridge` on 3,
`keynote` on 6 and `keynote-narrow` on 7. Counting bytes and seconds by kind of item showed where they went:

- **Tails.** Half of `rejoin`'s phones were done in 20 s. The rest lacked scattered events, and each round of digest, question, listing and request took 3 to 6 s.
- **Half-empty frames.** `rejoin-bridge` pushed 750 kB for 350 kB of events, since each event was cut and repaired by itself.
- **Storms.** `keynote-narrow` sometimes tipped into asking for more than the channel could answer; one seed reached 6.9×.

Tuning moved none of these for long. Less redundancy in a quiet crowd cost more, as a request costs as much as a repair. Thrift on Wi-Fi broke its second. A hub that
probed for capacity built a queue that 500 phones took for congestion. What worked was to replace the mechanisms.

## At `bd599e9`, simulated, on seeds 601 to 610

None of these seeds was used for tuning, and the referee passed all 100 runs. Ranges are best to worst, with the median between where it matters. Times are in seconds.

| Scenario | Figures | Baseline, seeds 1 to 3 | Goal | Met? |
| --- | --- | --- | --- | --- |
| `crowd` | 2.15 to 2.22×; p90 2.2 to 2.5; p99 7.5 to 8.6 | 2.47 to 2.54× | 2.0×; 2.5; 5 | only the p90 |
| `crowd-quiet` | 2.55 to 2.72×; **p99 27 to 34** | 3.31 to 3.47×; p99 23 to 26 | | |
| `crowd-wifi` | 2.49 to 2.58×; p90 0.03 to 0.08 | 2.89 to 2.90× | 2.0×; 0.25 | only the p90 |
| `crowd-links` | 1.73 to 1.78×; p90 5.4 | 2.65 to 2.68×; 6.8 | 1.8×; 6 | yes |
| `forty` | 1.45 to 1.47×; p90 1.1 | 2.07 to 2.08× | 1.5×; 3 | yes |
| `corridor` | 4.47 to 5.44×; p90 5.2 to 7.7 | p90 6.1 to 7.7 | | |
| `rejoin` | caught up in 16.7, 23.7, 31.5; 3.30 to 3.59× | 31 to 36; 4.3× | 15 | no |
| `rejoin-bridge` | caught up in 53.4, 59.7, 77.5 | 84 to 96 | 50 | no |
| `keynote` | caught up in 7.9, 9.5, 11.4; 1.90, 1.92, 2.27×; p90 2.1 | 23 to 52; 2.25× | 8; 2.0×; 4 | the p90, and air on most seeds |
| `keynote-narrow` | caught up in 25.5, 30.4, 41.2; 2.03 to 2.20× | 47 to 54; 2.34 to 2.63× | | |

On 48 seeds of slightly earlier builds the worst `rejoin` took 37.9 s, and the worst `rejoin-bridge` 78.8 s.

## Timed in turn with the baseline

Three runs each, on seed 701.

| | Baseline | `bd599e9` |
| --- | --- | --- |
| `crowd` | 2.49× | 2.23× |
| `rejoin` | 39.6 s, 4.43× | 14.1 s, 3.41× |
| `rejoin-bridge` | 93.3 s | 62.5 s |
| `keynote` | 29.6 s, 2.29× | 7.5 s, 1.92× |
| CPU to simulate the four | 244 s (232 to 246) | **301 s** (286 to 312) |

The air was bought with 23% more CPU, part of which is the defences that the baseline lacks.

## What is still weak

- Deflate saves 18% of a catch-up, but the scenarios' vocabulary is small, and real talk will shrink less.
- At 30% loss `crowd` takes about 4×, and more in bursts. Eight hops miss the 10 s.
- At 20 kbit/s a node, `rejoin` takes 109 to 151 s. With 20 kbit/s for a *whole channel*, recovery from overload took 126 s where we wanted 90; no test holds that case.
- Walking fast from cell to cell is slow to settle.

## Again, after the Summit

At `8e34c24a` the referee passed 169 of 170 runs: seeds 771 to 780 of the ten gates and `gateways`, and 771 to 790 of `faults`, `hostile` and `custody`.
**`corridor` missed on seed 779**, with a p90 of 10.4 s. That is one seed of 60 (771 to 830; the median is 5.9 s), and `bd599e9` misses the same one, with 13.1 s. It was not traced.
