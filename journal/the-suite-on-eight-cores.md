# The suite on eight cores

## The problem

Continuous integration has moved from 32 cores to 8, with 32 GiB, and keeps its limit of 90 minutes. The suite took [495 minutes of processor time](the-suite-in-twenty-minutes.md), and Chromium about 40 more. That is 67 minutes on 8 cores with a perfect schedule.

The schedule is far from perfect there. `ProcessWaitsIT` owns all eight processors for 11 minutes. `SummitIT` needs 18 GiB and `SummitRadiosIT` 26, so each runs nearly alone, for at least 13 and 21 minutes. By the lines of `scripts/test.costs` the whole would take over 90 minutes. That was counted, and not run.

## The options

| Option | Why, or why not |
| --- | --- |
| Smaller Summits, or fewer seeds | It makes the tests weaker |
| Keep everything, and run fewer at once | The processor time stays the same |
| Run the three largest classes on a machine of 32 cores | Tried first. The host took 20 to 36% of the processors' time away, and the first minutes of a run pointed to well over 70, too near the limit |
| **Run those and the eleven longest gates of crowds there** | Chosen. They are unchanged. The fuzzers and the shorter simulations stay |

Those classes are marked `large` in `scripts/test.costs`, and `scripts/test --large` adds them. The cost is that continuous integration no longer gates on them, so whoever changes sync must run them.

While classes with deadlines own every processor, the queue now lets patient simulations pass those that could not run anyway. They run under `SCHED_IDLE`, as they did beside those classes on 32 cores.

## The question for a large machine

Receipts, carrying and the check of named events' ids have changed what phones send. Do the simulated crowds, up to the Summit's 3,000 phones, still keep their promises and their limits of air? And does the custody fuzzer find a lost message in 2,000 seeds? One machine of 32 cores answers both.
