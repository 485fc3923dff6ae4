# A gateway of one core in a full venue

**The problem.** In [the full-size run](venue-on-one-core.md), gateways of one core collapsed. The compiler had a third of the core for the first three minutes, and a sixth after seven. A full collection of 0.6 to 1 s came every 50 s, and sign-ins passed at about 22 a second.

Unless it says otherwise, a figure is one run on rented machines, whose speeds differ by up to a factor of 1.5. The trials had the venue's home servers and seven gateways of one core with 2,000 browsers each, and no phones.

## The optimiser

The JVM inlines up to 15 levels deep. The node's code has many paths and no hot loop, so that compiles the same methods again and again. Each gateway had other options, in one run.

| | The compiler's share of the core: in the first 100 s; two minutes later | All threads, at 50 messages a second |
| --- | --- | --- |
| As before (this one was the first hub) | 43%; 36% | 95% |
| **Five levels, and methods of 100 bytes** | 16%; under 2% | 37% |
| The same, with the compiler at a low priority | 14%; under 2% | 33% |
| The same, with G1 | 19%; under 2% | 44% |
| The optimiser only for cryptography, sketches and the JDK's collections | 7%; under 2% | 57% |
| Three levels, 50 bytes, and no escape analysis | 16%; under 2% | 62% |
| No optimiser (the second hub) | 2%; under 2% | 71% |

A low priority makes the JVM print a warning unless it is root, and a pause would wait for a thread that seldom runs. It is left out.
**Wrong at first:** we credited the options with an arrival of 41 s for 170. But the slow gateway was the first hub, and with the new options it still took 135 s. There the compiler's share fell to 31% and then 5%.

On four cores, with 5,000 readers at 1,000 a second, on one machine in turn:

| | Deliveries a core-second, in five stages of 12 s | p99 of the first, ms |
| --- | --- | --- |
| As before | 59,000, 83,000, 79,000, 86,000, 90,000 | 1,001 |
| **Five levels** | 90,000, 96,000, 95,000, 99,000, 95,000 | 418 |
| Three levels | 83,000, 86,000, 82,000, 84,000, 86,000 | 513 |
| No optimiser | 72,000, 75,000, 77,000, 73,000, 76,000 | 576 |

## The collector

- **Rows that were read once filled the cache.** Phones' backfill and the passes over the history read 10,000 rows a second, and each stayed just long enough to be promoted. `RowCache` now keeps a row only if it is read again later. With phones, full collections then came every 100 to 200 s, for 50, but were as long. Without phones, none came after the first minute. This was not timed apart from the other changes.
- **G1 copied its caches up to 15 times.** With a tenuring threshold of 1, its pauses on four cores went from 30 to 45 ms to 22 to 28. The threshold is 2, since the serial collector shares it. With 512 MiB a full collection of 0.2 to 0.4 s now comes every 45 s, where it came every two minutes, and that was not traced to either change.
- Transparent huge pages gained 2%, and are left out.

With 512 MiB, two million events, 2,000 browsers and 50 messages a second, eight stages of five minutes had p99s of 182, 191, 152, 98, 169, **377**, 217 and 180 ms, for a limit of 250. The peak was 438 MiB, and every reader got every message. That was 40 minutes, and not the hour.

## The crowd's own pauses

The p99 of 242 to 265 ms at 5,000 readers was the benchmark's. In 16 stages on two machines, the four in which its generator was on time had a p99 of 121 to 137 ms, and the others 154 to 264. Its collector paused for 120 to 190 ms. `harbor bench clients` now runs under ZGC. Shenandoah kept the generator on time too, but had p99s of 174 to 568 ms, on a slower machine.

On a quiet machine, `aff6483a` and `b51a0984` ran in turn, three times each, both under that generator. The two loads ran side by side, on cores of their own.

| | p99 in ms, before | After | Thousand deliveries a core-second, median: before; after |
| --- | --- | --- | --- |
| 15,000 readers, eight cores, 2,000 a second | 6,686, 107, 105 | **107, 101, 102**, for a limit of 100 | 179; 178 |
| 5,000 readers, four cores, 1,000 a second: the first 12 s | 333, 98, 130 | 99, 96, 97 | 101; 105 |
| The next 12 s | 116, 94, 94 | 91, 94, 90 | 103; 99 |

So on a large machine the options only spare a cold server its bad runs, and a delivery costs what it did. 15,000 still take 10 s to enter their rooms.

## A gateway that never caught up

After 30,000 sign-ins, six of seven gateways stayed about 6,000 events behind for three minutes, idle, and caught up only when the talk stopped. [An earlier run](congress-machines.md#what-it-found) had seen such pauses, and suspected the `Fetcher`.
A trace showed the cause. A hub names a rush of events, and a gateway drops the names beyond its 4,096 orders. For a phone that raises a suspicion of loss, but a server waits for the hub's digest. None that it could act on came while there was talk, and why was not traced. A hub's digests are 6 s apart for each of its peers, and several rules of the tree withhold them.

| Option | |
| --- | --- |
| Room for more orders | It only moves the limit |
| Digests between servers at a fixed pace | The rules that withhold them are shared with phones |
| **Sweep when the orders have drained, if names may have been dropped or anyone has counted more** | Built, as `ServerSweeps` |

With it alone, all seven were level 105 s after the doors opened, 20 s after the hub. Without it, five were still 2,500 to 7,300 behind at 225 s. A story in virtual time did not show the stall, since its nodes take no time to store, so the test is of one `Sync`.

## A hub's guests came last

A hub stores and passes on every event of the venue, so its turns took 0.3 s. The [bulk queue](bulk-before-talk.md) then admitted four requests a round, or seven a second, though those were a twentieth of its work.

| Option | |
| --- | --- |
| [Charge a link's slice what its events really cost](one-core-event-cost.patch) | **Failed.** The hub's median delay went only from 0.42 to 0.34 s, its guests took 141 s for 135, and the others were level after 160 s for 105 |
| **A trickle of one for each 20 ms of the last round, up to 32** | Built. In the full venue, with the other changes, 15,000 signed in at gateways in 35 s, where they took 85 |

## What is left

- **The full collection of about a second** still starts [the crowd's moves](venue-on-one-core.md#what-stands-in-the-way). G1 has none, and took 44% of the core for 37% above. It needs room in the heap, so it is the next trial for a gateway of one core and 1 GiB or more.
- The check of the store's rows takes 6% of the core for good, and the pass that looks for files 4% for the first minutes.
- A hub does about 1.5 times another gateway's work, and should have two cores.
- Every server checks four curve operations for each enrolment, which is a quarter of the node's thread while a venue signs in.
