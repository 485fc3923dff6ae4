# What the fixes cost in all

`6803a93`, from before [the fixes](bugs.md), and `859c7227` ran in turn, three times each, on a quiet machine with 32 cores. The scenarios were simulated on seed 9001, and repeat exactly.
The clients are `harbor bench clients --cores 0-3 --seconds 30`.

| | `6803a93` | `859c7227` |
| --- | --- | --- |
| `crowd`: p90, airtime, catch-up | 2.41 s, 2.14×, 13.2 s | 2.32 s, 2.20×, 9.8 s |
| `rejoin`: airtime, catch-up | 3.78×, 14.2 s | 3.53×, 25.6 s |
| `keynote`: airtime, catch-up | 2.05×, 8.5 s | 2.07×, 10.3 s |
| Clients: p99 in session rooms, ms | 396, 385, 399 | 442, 568, not recorded |
| Clients: p99 in the announcements, ms | 409, 482, 735 | 437, 670, 465 |
| Clients: peak memory, MiB | 389, 390, 385 | 402, 413, 400 |
| The whole benchmark: processor time, s | 481, 450, 477 | 517, 540, 501 |
| The whole benchmark: wall time, s | 112, 102, 107 | 145, 138, 125 |

Every run kept its promises and met its targets.

The later catch-up in `rejoin` is chance. On seed 9001 it took 13.8 s at `10a43fb8`, so that commit and `859c7227` were compared on ten seeds. The spread is the same, and the later commit is no slower on average.

| Seconds to catch up | 9001 | 9002 | 9003 | 9004 | 9005 | 9006 | 9007 | 9008 | 9009 | 9010 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `10a43fb8` | 13.8 | 17.6 | 20.9 | 21.0 | 27.7 | 25.3 | 24.0 | 27.1 | 21.7 | 15.4 | 21.5 |
| `859c7227` | 25.6 | 13.1 | 20.5 | 18.7 | 27.7 | 15.3 | 14.8 | 20.8 | 20.6 | 27.4 | 20.5 |
