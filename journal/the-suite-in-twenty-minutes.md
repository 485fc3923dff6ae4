# The whole suite in twenty minutes

## The problem

At `11bfc48f`, `CI=true scripts/test` took 1,695 and 1,919 s on 32 cores, after a build of 90 s. The aim is 20 minutes in all, with no test dropped, shrunk or loosened.
This continues [the whole suite, side by side](test-suite.md).

The tests reported 559 minutes of processor time. Chromium's is not in that figure, since nobody waits for its processes. In `ReportsIT` it was half of the whole, so we put it at 40 minutes more.
That is 19 minutes on 32 cores, so no schedule alone could do it. The three Summits took 181 of those minutes, and the rest of the lab 138.

All figures below are processor time, from one run each on a machine with a load of 70 to 140. Wall times from there say nothing.

## The schedule

| What was wrong | Now |
| --- | --- |
| A job kept the processors that it started with. The classes with deadlines own 18 at the start, so the Summits had 21 threads on the other 14 to their end, beside every other job | A running job gets the processors that such a class gives back, within a second |
| Those classes mostly sleep. `ProcessWaitsIT` owns eight cores for 670 s, and uses 1.2. In all that left 90 minutes unused | Patient jobs may run on every processor, under `SCHED_IDLE` |
| To Linux a processor that runs a job at niceness 19 is busy, so a waking thread had no reason to prefer it to one that ran a page | It takes a processor with only `SCHED_IDLE` threads for idle |
| The quick classes of `node` take 226 s together, and started near the end as a job of 40 s | They count as 150 s, and twenty other lines of `scripts/test.costs` are corrected |

The Summits now count for 18 cores, not 14, which lets fewer browser tests run at once than could before. `summit` has 8 threads, `summit-floor` 5 and `summit-links` 15, where each had 7. `AcceptanceTest` is patient, and fills the reserved cores from the start.
These changes were not measured apart, since that takes a whole quiet machine for each. A rough model of the schedule ends 985 s after the build.
**The model was too hopeful.** The first whole run, at `a68ccd2f`, took 1,342 s with its build of 86 s, where the suite had taken 1,796 s. The tests used 495 minutes of processor time, down from 559. All but `SummitRadiosIT` had ended 1,165 s after the build, and it took 1,256 s. So the twenty minutes are missed by over two, and a quicker Summit alone would not reach them.

`summit-links` is the critical path. Its whole run still took 5,511 s of processor time on ten threads, under the profiler. `summit` took 3,725 s, where the old one had used 3,573 s by 160 s of its 420, and `summit-floor` 925 s. `summit-links` has one hall, whose air is 6% of the work and runs on one thread. So ten threads cannot make it more than 6.3 times quicker, and fifteen 8 times.

## The compiler in the forks

The optimiser took a third or more of a fork that lives for a minute. The options are in `scripts/test.options`. Seconds of processor time, for runs that were made side by side:

| | As it was | Less inlining | No optimiser | Less inlining, a second batch | And optimising later |
| --- | --- | --- | --- | --- | --- |
| `room.story.LimitsTest` | 25 | 18 | 17 | 17 | 16 |
| `matrix.SyncSizeTest` | 28 | 22 | 16 | 18 | 15 |
| `node.story.RecoveryTest` | 70 | 45 | 43 | 38 | 33 |
| `node.story.PartialVerdictsTest` | 126 | 78 | 99 | | |
| `room.story.SeniorityTest` | 92 | 74 | 97 | | |
| `lab.mesh.WalkingTest` | 103 | 71 | 98 | 64 | 63 |

The second and third columns used the parallel collector, which by itself gained from nothing to an eighth. The nodes that tests start keep the options that they ship with.

## Chromium

Each new context started a renderer for the address bar's pop-ups, which no test sees. Four empty pages took 5.1 s with them, and 1.2 s without. That work fell just when the page under test was loading.

## The Summits

A Summit spends a quarter to a third of its time in the warm-up, where every phone fetches the others' enrolments. These are sampled seconds, up to the same moment of the scenario.

| | `summit`, to 60 s | `summit-links`, to 155 s |
| --- | --- | --- |
| `KnownGaps` looked up 256 hints several times in every turn. Now it does so only when an event was stored or a naming can have lapsed, and "are there gaps?" no longer works out when they were spoken of | 399 → 67 | 90 → 18 |
| `RouteExchange` found what is untold by four lookups for each root and peer. Told routes are now sorted ints, and one merge does it | | 102 → 6 |
| `RouteTable.rebuild` reads those ints, and looks for the present parent only on a tie | | 67 → 20 |
| `TieredHints` moved entries one at a time, and now copies runs | 95 → 13 | 50 → 8 |
| The collector. The heap grew from 2 GiB by a dozen full collections, with 1.5 GiB for new objects. It started at 12 GiB, with 4 for those | 470 → 225 | 510 → 241 |
| **In all** | **2,400 → 1,799** | **2,652 → 1,982** |

The sampler misses more as more threads run, which flatters the new runs. By the rows alone the gains are 27% and 21%.

The first four are the product's, and a real phone saves the same steps. That was not measured on real processes. With 4 GiB for new objects the heap of `summit` grew to 16 GiB, against 11, so the tests start at 10 and 3. The limits are as they were.
A dictionary for compression is also built at its size now, and not by doubling, which was 1% of `summit-links`.

The records of `crowd-links`, `rejoin` and `faults` have the same hashes before and after. Those of `summit` and `summit-links` are the same byte for byte as far as both runs went, which was 160 and 189 s.

## What failed, and what is left

- **No optimiser** is best for the shortest classes and worse for those of a minute or more. **Still less inlining** gained an eighth on short ones, and lost 5% on `WalkingTest`.
- **The serial collector** saves a further tenth. It was left out: under the same `-Xmx` it holds less, and some tests have small heaps on purpose.
- **A second `--disable-features` replaces Playwright's**, so `Browsers` repeats that list.
- **The short commands** that tests start take about a second each, and are a small part of most classes. Class-data sharing for them was not built.
- **What remains of a turn is flat.** Deflate is 5% of `summit-links`, and mixes are 7% of `summit`'s steady talk. Late in `summit-links`, `FetchJob.review` takes 6%, since it looks up every order in each tick.
- **The build is unchanged**, and leaves the machine mostly idle for 90 s. Half of it is the Android app, which gateways offer if it is there, so the tests cannot simply start before it.
