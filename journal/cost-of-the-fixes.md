# What the fixes cost in all

`6803a93`, from before [the fixes](bugs/README.md), and `168abfab` ran in turn, three times each, on a quiet machine with 32 cores. The scenarios were simulated on seed 9001, and repeat exactly.
The clients are `harbor bench clients --cores 0-3 --seconds 30`.

| | `6803a93` | `168abfab` |
| --- | --- | --- |
| `crowd`: p90, airtime, catch-up | 2.41 s, 2.14×, 13.2 s | 2.32 s, 2.20×, 9.8 s |
| `rejoin`: airtime, catch-up | 3.78×, 14.2 s | 3.53×, 25.6 s |
| `keynote`: airtime, catch-up | 2.05×, 8.5 s | 2.07×, 10.3 s |
| Clients: p99 in session rooms, ms | 370, 325, 335 | 509, 371, 406 |
| Clients: p99 in the announcements, ms | 391, 371, 334 | 498, 350, 436 |
| Clients: p99 of confirmations, ms | 89, 61, 73 | 240, 79, 93 |
| Clients: peak memory, MiB | 395, 384, 375 | 401, 402, 397 |
| Clients: the server's cores | 1.72, 1.59, 1.48 | 1.91, 1.72, 1.71 |
| Simulating `keynote`: wall time, s | 38, 38, 39 | **92, 82, 108** |
| The whole benchmark: processor time, s | 455, 434, 426 | 551, 521, 543 |
| The whole benchmark: wall time, s | 129, 124, 120 | 194, 177, 200 |

Every run kept its promises and met its targets, and no send was refused. Whether the nodes or the simulator make `keynote` slower to simulate was not traced.

The later catch-up in `rejoin` is chance. On seed 9001 it took 13.8 s at `10a43fb8`, so that commit and `859c7227` were compared on ten seeds. The spread is the same, and the later commit is no slower on average.

| Seconds to catch up | 9001 | 9002 | 9003 | 9004 | 9005 | 9006 | 9007 | 9008 | 9009 | 9010 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `10a43fb8` | 13.8 | 17.6 | 20.9 | 21.0 | 27.7 | 25.3 | 24.0 | 27.1 | 21.7 | 15.4 | 21.5 |
| `859c7227` | 25.6 | 13.1 | 20.5 | 18.7 | 27.7 | 15.3 | 14.8 | 20.8 | 20.6 | 27.4 | 20.5 |

## Since `06b0d33a`

Both builds ran `harbor bench clients --clients 2000 --seconds 15 --warm-up 5 --seed 20272 --cores 0-3` in turn, three times each, on a quiet AMD EPYC with 32 cores. Every reader got every message, once and in order.

| | `06b0d33a` | `a9a2a925` |
| --- | --- | --- |
| p99 in session rooms, ms | 105, 73, 79 | 91, 98, 80 |
| p99 in the announcements, ms | 137, 130, 136 | 131, 134, 135 |
| p99 of confirmations, ms | 71, 53, 55 | 62, 67, 53 |
| Peak memory, MiB | 567, 590, 565 | 566, 621, 580 |
| The server's cores | 2.75, 2.53, 2.46 | 2.51, 2.48, 2.38 |

No cost shows there. Each bug's file has what its own fix cost, and [RG1](bugs/rg1-gates-missed-since-the-fixes-to-sync.md) has what the fixes cost in the simulator.
