# A quicker simulator: halls side by side

**The problem.** At `97b06091`, `summit-floor` kept three cores of 32 busy for over seven minutes, and `keynote` ran on one.
The aim was a third of the time for each, with a record that does not depend on the number of cores. Hundreds of seeded tests depend on
the records of small scenarios, so those had to stay as they were. This continues [the simulator on all cores](parallel-simulator.md).

## Old against new

`./harbor lab run X.json --mode simulated`, on seed 1, with its check and its report. An otherwise idle virtual machine with 32 cores (AMD EPYC) ran
the two builds in turn. The host's other tenants still moved equal runs of `keynote` by a half.

| | `97b06091`, s | Now, s | Medians |
| --- | --- | --- | --- |
| `keynote`, on the clock | 133, 107, 86 | 20, 11, 17 | 6.5 times quicker |
| `keynote`, processor | 165, 133, 108 | 129, 94, 118 | 0.89 |
| `summit-floor`, on the clock | 439, 418, 431 | 165, 142, 135 | 3.03 times quicker. The three pairs give 2.7, 2.9 and 3.2 |
| `summit-floor`, processor | 1,301, 1,251, 1,267 | 1,352, 1,252, 1,211 | 0.99 |

So `summit-floor` meets its aim with nothing to spare, and keeps nine cores busy. What the cheaper turns save in processor time is spent again on 32 threads.
In its slowest run the machine waited 97 s for its host's processors. The new build (`6d9a2078`) also has other changes to the node, so its records differ from the old one's.

Each build gave one hash in its three runs. The new `keynote` has the same hash on 6 cores and on 32. All figures below are from a shared machine with a load of 50 to 80, one run each.
The rows on arrays, `Arrears` and the optimiser compare runs that were made side by side. The others were minutes apart.

## Where the time went

A profile of nodes is flat, and its largest entries are one-line getters. `OrderMarks.get` took 2% for six lookups a turn: about 130 ns each, which is a miss to memory.
`summit-floor` has 19 million visits to a node in 60,000 windows, so a node is visited in one window of nine, with less than one input, and is always cold.

We timed the three parts of each window, and added up the longest job of each. That sum is the critical path, which no number of cores can shorten.

| `summit-floor`, s | Work | Critical path, one world | With halls |
| --- | --- | --- | --- |
| Steps, the record and the internet | 18 | 18 | 18 |
| The air of four halls, and their link code | 176 | 176 | 60 |
| Nodes, on 32 threads | 1,143 | 71 | 71 |
| The roofline | 42, if it were spread evenly | 265 | 149 |

The nodes' times were read from the clock, so they include being preempted, and a job was capped at 2 ms for that reason. The earlier journal put the world at 2% of `summit`.
On a phone's radio it is 14%, since advertisements, ticks and connections all run there. The longest job of a window is most often a gateway's.

## Options

| | Verdict |
| --- | --- |
| A. A window as long as a Bluetooth flight, 135 ms, so that a node is warm for ten inputs | Not built. It is the only way that we saw to halve the processor time. But a node paces itself by `queuedBytes`, a write lasts 20 ms, and Wi-Fi flies for 9 ms. Stale feedback would change the very thing that we measure |
| B. The link code moves to the node's side | Not built. The radio's "written" would come a window late, so every connection would need a correction |
| C. Halls that only the internet joins get agendas of their own | **Built.** Every cell has its own random numbers, so the order between halls cannot matter |
| D. No barrier between halls for several windows | Not built. It would turn a sum of maxima into a maximum of sums, but the internet's effects would have to lag more |
| E. Skip the commit of a turn in which nothing came | Not built. It is a tenth to a fifth of the time, but `Readiness` times its waits in that call, so every seeded record would change |

With C, a step that touches a hall first brings all halls up to its own time (`Agendas.alignHalls`). One walker between two halls makes them one, and a
scenario with an attack has no halls, since an attacker uses its radio and the record in one task. Such venues run as they did.

## What each change gave

| Change | Record | Measured |
| --- | --- | --- |
| Company is told from the last frame, and the crowd is not counted | The same | `keynote` 157 → 135 s of processor time, one run after the other |
| Halls, and a node that stays with one thread unless another is idle | The same on the first 60 s of `summit-floor`. A step at the very microsecond of a walk may fall otherwise | The critical path, above. The two were not measured apart |
| `keynote` runs in windows, and its crowd starts in turn over 20 s | New draws for `keynote` and `keynote-narrow` only | 135 → 88 s of processor time. Its warm-up was half of the run, and is now under a third. p90 1.67 → 1.65 s |
| Sightings in arrays, the order marks in an array, a remembered next alarm, a floor that asks the station alone whether it listens, and early ends for empty tables | The same | The first 60 s of `summit-floor`: 475 → 438 s of processor time |
| Those, and `Arrears` ranks a list instead of walking a linked map (6% of `summit-floor`) | The same | `real-phones` 177 → 154 s |
| The checker finds a floor's islands by a search, and not from every pair | The same verdict | Checking `summit-floor`, with its report: 26 → 10 s |
| Six compiler threads for two | The same | Nothing on a busy machine (`keynote` 37.7 and 38.2 s), and 10% more processor time for `crowd`. Kept because one thread needed 14 s to compile a run that now lasts about as long. That gain was not measured alone |
| The optimiser's usual inlining | The same | 438 → 511 s of processor time, and no quicker. Not kept |

The start in turn is only for a crowd that all hear each other. A Summit's nodes each take tens of milliseconds to start, and in turn they would do so on one thread.

## What is left

- The gain on the clock comes from cores. On two or four, expect a Summit to be only a little quicker than it was. Option D is the next step, since the run is now about as long as its critical path.
- A crowded floor of 200 phones is one hall with few nodes due in a window, and keeps one or two cores busy.
- **`congress` was not run.** `congress-wing`, an eighth of its nodes and of its history, takes 900 s of processor time and 5.2 GiB. Every node holds, and at its start reads,
  all of the history, so that part grows 64 times. The simulator cannot mend this: it needs phones that keep only their own rooms.
