# The baseline

Commit `671891a`: the first whole Harbor. All later speed work is measured against it.

    scripts/make-scenarios out/scenarios 1
    ./harbor lab run out/scenarios/crowd.json --mode simulated --out out/crowd

## Simulated, seeds 1, 2 and 3

Bold is a broken promise. Waits are of the slowest class of path, in seconds.

| Scenario | p90 | p99 | Caught up (limit) | Airtime (limit) |
| --- | --- | --- | --- | --- |
| `tiny` | 3.7, 4.1, 5.8 | 8.5, 6.2, 8.1 | 7.6, 5.5, 6.1 (20) | |
| `mule` | | | 236, 240, 246 (270) | |
| `custody` | | | 14, 11, 13 (60) | |
| `newcomers` | 2.0, 2.1, 2.1 | 8.3, 7.9, 8.7 | 11, 11, 14 (60) | |
| `gateways`, within a hall | 0.24, 0.47, 0.24 | 15, 15, 15 | 6.3, 15, 6.1 (20) | |
| `crowd` | 2.2, 2.4, 2.4 | 6.9, 8.4, 8.3 | 16, 12, 5.0 (30) | 2.54, 2.50, 2.47 (3); idle 17 to 18 B/s (50) |
| `crowd-quiet` | 2.8, 5.8, 4.3 | 23, 26, 23 | 0, 20, 26 (30) | **3.31, 3.39, 3.47** (3) |
| `crowd-wifi` | 0.10, 0.06, 0.05 | 1.9, 1.7, 1.8 | 1.6, 1.1, 0.6 (30) | 2.90, 2.89, 2.90 (3) |
| `crowd-links` | 6.8, 6.8, 6.8 | 9.9, 9.9, 10 | 11, 9.1, 7.6 (30) | 2.68, 2.65, 2.67 (3) |
| `forty` | 1.1, 1.1, 1.1 | 1.1, 1.1, 1.1 | | 2.08, 2.08, 2.07 (3) |
| `corridor` | 7.7, 6.1, 6.2 | 15, 11, 11 | | 5.26, 5.31, 5.22 (7) |
| `rejoin` | 3.0, 3.2, 2.8 | 12, 12, 11 | 34, 36, 31 (45) | 4.32, 4.31, 4.32 (4.5) |
| `rejoin-bridge` | 2.8, 2.5, 3.6 | 12, 12, 12 | **93**, 84, **96** (90) | |
| `keynote` | 1.9, 1.8, 2.1 | 5.4, 6.0, 6.1 | **25, 23, 52** (20) | 2.23, 2.25, 2.25 (3) |
| `keynote-narrow` | 2.0, 1.9, 2.1 | 4.9, 4.6, 6.9 | 54, 47, 50 (60) | 2.51, 2.63, 2.34 (3) |
| `faults` | 3.2, 8.7, 2.9 | 13, 15, 15 | | |

`hostile` cannot run: there is no attacker yet. `summit` and `summit-links` had not finished after 590 s on 8 cores, at `148217a`;
`summit-10k` was not tried. `crowd` takes about 7 s on an idle machine.

## As processes

At the parent commit, `dd9c5c1`, on machines of 8 cores. It differs only in how a hub learns that it stands in two cells.

| Scenario | Verdict | Figures |
| --- | --- | --- |
| `tiny` | held | p90 2.2 s; caught up in 9.7 s |
| `mule` | held | caught up in 240 s |
| `custody` | held | caught up in 15 s |
| `newcomers` | held | caught up in 21 s; p90 2.0 s |
| `gateways`, seeds 1 and 2 | held | p90 0.52 and 0.56 s across the internet; caught up in 17 and 12 s |

`gateways` failed at `148217a`, with a p90 of 6.9 s against 3: for its first 45 s one hall got nothing from its gateway. The likely cause is a first ping that
was answered late by a node still starting, which set that lane's round trip, and so every timer. It was not traced; the runs above follow the fix.
