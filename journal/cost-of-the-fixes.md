# What the fixes cost in all

`6803a93`, from before [the fixes](bugs.md), and `859c7227` ran in turn, three times each, on a quiet machine with 32 cores. The scenarios were simulated on seed 9001, and repeat exactly.
The clients are `harbor bench clients --cores 0-3 --seconds 30`.

| | `6803a93` | `859c7227` |
| --- | --- | --- |
| `crowd`: p90, airtime, catch-up | 2.41 s, 2.14×, 13.2 s | 2.32 s, 2.20×, 9.8 s |
| `rejoin`: airtime, catch-up | 3.78×, 14.2 s | 3.53×, **25.6 s** |
| `keynote`: airtime, catch-up | 2.05×, 8.5 s | 2.07×, 10.3 s |
| Clients: p99 in session rooms, ms | 396, 385, 399 | 442, 568, not recorded |
| Clients: p99 in the announcements, ms | 409, 482, 735 | 437, 670, 465 |
| Clients: peak memory, MiB | 389, 390, 385 | 402, 413, 400 |
| The whole benchmark: processor time, s | 481, 450, 477 | 517, 540, 501 |
| The whole benchmark: wall time, s | 112, 102, 107 | 145, 138, 125 |

Every run kept its promises and met its targets. `rejoin` had caught up after 13.8 s at `10a43fb8`, and which later fix slowed it on this seed was not traced.
