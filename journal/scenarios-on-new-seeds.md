# The scenarios on new seeds

**The problem.** The build checks each scenario on one seed, and every change to sync is fitted to that seed. Nobody had run them all on others, with phones that hold only their own rooms.

**The method.** The scenarios were made with the seeds 9101, 9102 and 9103, and simulated once each at `70df813c`. The outside referee judged each record.
The rows of `keynote-narrow-slow` and `congress-wing` also have the fix of [rs6](bugs/rs6-enrolments-spend-the-reserve-before-a-rush.md), whose file has later figures for `keynote-hall`.
A name that ends in `-past` has 6,000 old messages in a room that no phone is in. In `keynote-narrow-slow` the phones are switched on 1.2 s apart, and the rush comes 50 s after the last.

A first pass on seed 9101 found [rs5](bugs/rs5-a-trickle-sets-a-whole-crowd-sweeping.md), so that seed is no longer new to the keynotes. Nor are the three to `keynote-hall`.

**The result.** 94 of 109 runs kept every promise. No message was lost, and no step was refused. In one run a view differed at the end: that phone was still fetching its room.

On seed 1, `summit` kept every promise but one: a single room had 88% of its talk in time, for a limit of 90. That run took 54 minutes of processor time and 12.4 GiB.
On the same seed, `summit-floor` missed only its catch-up: one phone took 62 s, for a limit of 45. `congress-wing` was run on one new seed, and the summits on none.
`summit-links` and `summit-10k` have not been run with this start. The build checks the summits of 3,000 with phones that hold the whole set-up.

The misses come first. Where a run has several figures of a kind, the worst is given.

| Scenario | Seed | p90, s | Catch-up, s | Airtime | Recent, s | Broken checks |
| --- | --- | --- | --- | --- | --- | --- |
| `overnight` | 9101 | 28.12 | 254.6 |  | 108.7 | **recent; caught_up; latency** |
| `overnight` | 9102 | 41.28 | 186.5 |  | 113.1 | **recent; latency** |
| `overnight` | 9103 | 77.85 | never |  | 168.9 | **the same views; every window closes; recent; caught_up; latency** |
| `keynote-hall` | 9101 | 3.27 | 57.8 | 4.23 |  | **caught_up; airtime** |
| `keynote-hall` | 9102 | 3.92 | 48.4 | 4.36 |  | **caught_up; airtime** |
| `keynote-hall` | 9103 | 2.92 | 84.8 | 3.79 |  | **caught_up; airtime** |
| `keynote-narrow-slow` | 9101 | 4.20 | 46.1 | 3.72 |  | **airtime** |
| `keynote-narrow-slow` | 9102 | 2.61 | 82.2 | 6.18 |  | **caught_up; airtime** |
| `keynote-narrow-slow` | 9103 | 4.16 | 47.3 | 3.88 |  | **airtime** |
| `late-arrival` | 9101 | 2.68 | 89.9 |  | 61.8 | **recent; latency** |
| `late-arrival` | 9102 | 2.27 | 95.1 |  | 45.0 | **recent** |
| `late-arrival` | 9103 | 2.36 | 101.3 |  | 32.5 | **recent** |
| `congress-wing` | 9101 | 0.99 | 17.3 |  | 13.7 | **latency** |
| `hall` | 9101 | 5.19 | 28.5 | 3.18 |  | **airtime** |
| `real-phones` | 9103 | 1.35 | 90.6 | 2.14 |  | **caught_up** |
| `hall` | 9102 | 4.86 | 14.4 | 1.82 |  |  |
| `hall` | 9103 | 4.77 | 7.8 | 2.43 |  |  |
| `real-phones` | 9101 | 1.16 | 83.8 | 2.07 |  |  |
| `real-phones` | 9102 | 1.05 | 62.8 | 2.14 |  |  |
| `changeover` | 9101 | 5.66 | 16.6 | 1.50 |  |  |
| `changeover` | 9102 | 5.14 | 42.2 | 1.44 |  |  |
| `changeover` | 9103 | 6.27 | 1.1 | 1.48 |  |  |
| `corridor` | 9101 | 7.17 |  | 4.60 |  |  |
| `corridor` | 9102 | 6.49 |  | 4.83 |  |  |
| `corridor` | 9103 | 7.45 |  | 5.30 |  |  |
| `crowd` | 9101 | 2.04 | 6.3 | 2.58 |  |  |
| `crowd` | 9102 | 2.04 | 5.9 | 2.57 |  |  |
| `crowd` | 9103 | 2.05 | 6.4 | 2.57 |  |  |
| `crowd-both` | 9101 | 2.03 | 8.8 | 2.59 |  |  |
| `crowd-both` | 9102 | 2.06 | 7.5 | 2.57 |  |  |
| `crowd-both` | 9103 | 2.05 | 4.7 | 2.63 |  |  |
| `crowd-links` | 9101 | 5.44 | 6.9 | 1.47 |  |  |
| `crowd-links` | 9102 | 5.50 | 10.6 | 1.46 |  |  |
| `crowd-links` | 9103 | 5.96 | 8.8 | 1.50 |  |  |
| `crowd-quiet` | 9101 | 2.17 | 13.3 | 2.81 |  |  |
| `crowd-quiet` | 9102 | 3.08 | 19.4 | 2.47 |  |  |
| `crowd-quiet` | 9103 | 2.42 | 17.9 | 2.74 |  |  |
| `crowd-wifi` | 9101 | 0.11 | 1.6 | 2.39 |  |  |
| `crowd-wifi` | 9102 | 0.09 | 2.7 | 2.37 |  |  |
| `crowd-wifi` | 9103 | 0.11 | 2.1 | 2.29 |  |  |
| `custody` | 9101 |  | 6.8 |  |  |  |
| `custody` | 9102 |  | 6.9 |  |  |  |
| `custody` | 9103 |  | 9.4 |  |  |  |
| `faults` | 9101 | 4.11 |  |  |  |  |
| `faults` | 9102 | 2.33 |  |  |  |  |
| `faults` | 9103 | 6.09 |  |  |  |  |
| `forty` | 9101 | 1.10 |  | 1.46 |  |  |
| `forty` | 9102 | 1.10 |  | 1.42 |  |  |
| `forty` | 9103 | 1.10 |  | 1.44 |  |  |
| `gateways` | 9101 | 0.33 | 6.0 |  |  |  |
| `gateways` | 9102 | 0.46 | 4.8 |  |  |  |
| `gateways` | 9103 | 0.48 | 5.7 |  |  |  |
| `guest-wifi` | 9101 | 0.97 | 0.8 |  |  |  |
| `guest-wifi` | 9102 | 0.35 | 0.3 |  |  |  |
| `guest-wifi` | 9103 | 0.33 | 0.5 |  |  |  |
| `hostile` | 9101 | 2.98 |  |  |  |  |
| `hostile` | 9102 | 2.75 |  |  |  |  |
| `hostile` | 9103 | 2.78 |  |  |  |  |
| `keynote` | 9101 | 3.75 | 13.2 | 2.13 |  |  |
| `keynote` | 9102 | 3.68 | 7.4 | 1.94 |  |  |
| `keynote` | 9103 | 3.70 | 9.5 | 2.05 |  |  |
| `keynote-narrow` | 9101 | 3.66 | 27.9 | 2.54 |  |  |
| `keynote-narrow` | 9102 | 3.81 | 27.6 | 2.10 |  |  |
| `keynote-narrow` | 9103 | 4.49 | 25.3 | 2.15 |  |  |
| `keynote-narrow-past` | 9101 | 2.02 | 30.6 | 2.46 |  |  |
| `keynote-narrow-past` | 9102 | 4.13 | 29.5 | 2.42 |  |  |
| `keynote-narrow-past` | 9103 | 2.03 | 28.1 | 2.43 |  |  |
| `keynote-past` | 9101 | 3.68 | 7.2 | 2.32 |  |  |
| `keynote-past` | 9102 | 3.89 | 8.8 | 2.18 |  |  |
| `keynote-past` | 9103 | 3.83 | 9.7 | 2.22 |  |  |
| `mule` | 9101 |  | 227.6 |  |  |  |
| `mule` | 9102 |  | 229.7 |  |  |  |
| `mule` | 9103 |  | 230.0 |  |  |  |
| `newcomers` | 9101 | 2.07 | 2.9 |  |  |  |
| `newcomers` | 9102 | 2.07 | 0.8 |  |  |  |
| `newcomers` | 9103 | 2.08 | 10.2 |  |  |  |
| `packed` | 9101 | 8.59 | 71.5 | 1.49 |  |  |
| `packed` | 9102 | 8.74 | 67.0 | 1.45 |  |  |
| `packed` | 9103 | 8.51 | 58.6 | 1.46 |  |  |
| `pockets` | 9101 | 4.14 | 6.4 | 1.63 |  |  |
| `pockets` | 9102 | 4.23 | 3.6 | 1.72 |  |  |
| `pockets` | 9103 | 4.24 | 5.3 | 1.82 |  |  |
| `rejoin` | 9101 | 2.07 | 15.4 | 3.83 |  |  |
| `rejoin` | 9102 | 2.07 | 22.5 | 4.00 |  |  |
| `rejoin` | 9103 | 2.05 | 14.3 | 3.84 |  |  |
| `rejoin-bridge` | 9101 | 2.96 | 77.0 |  |  |  |
| `rejoin-bridge` | 9102 | 2.19 | 57.6 |  |  |  |
| `rejoin-bridge` | 9103 | 3.11 | 67.1 |  |  |  |
| `room` | 9101 | 2.06 | 5.5 | 2.68 |  |  |
| `room` | 9102 | 2.14 | 8.7 | 1.81 |  |  |
| `room` | 9103 | 2.10 | 6.8 | 1.73 |  |  |
| `small-frames` | 9101 | 3.38 | 3.7 | 3.30 |  |  |
| `small-frames` | 9102 | 2.95 | 7.7 | 3.24 |  |  |
| `small-frames` | 9103 | 3.65 | 7.4 | 3.33 |  |  |
| `small-rooms` | 9101 | 6.49 | 2.9 |  | 21.3 |  |
| `small-rooms` | 9102 | 5.47 | 5.4 |  | 19.8 |  |
| `small-rooms` | 9103 | 5.11 | 3.0 |  | 32.2 |  |
| `tiny` | 9101 | 3.39 | 0.9 |  |  |  |
| `tiny` | 9102 | 4.38 | 12.3 |  |  |  |
| `tiny` | 9103 | 2.04 | 8.7 |  |  |  |
| `wifi-filtered` | 9101 | 0.46 | 0.2 | 1.79 |  |  |
| `wifi-filtered` | 9102 | 0.38 | 1.1 | 1.79 |  |  |
| `wifi-filtered` | 9103 | 0.41 | 0.1 | 1.76 |  |  |
| `wifi-slow` | 9101 | 0.12 | 3.3 | 2.61 |  |  |
| `wifi-slow` | 9102 | 0.21 | 3.4 | 2.63 |  |  |
| `wifi-slow` | 9103 | 0.17 | 2.8 | 2.67 |  |  |
| `wrong-clocks` | 9101 | 3.90 |  |  |  |  |
| `wrong-clocks` | 9102 | 4.04 |  |  |  |  |
| `wrong-clocks` | 9103 | 3.58 |  |  |  |  |
