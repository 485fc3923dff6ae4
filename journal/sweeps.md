# The sweeps

**The problem.** Ten scenarios are ten points, and a design can be tuned to them. So `scripts/sweep` varies one figure at a time. [The plots](sweep-plots.md)
are of the latest run; the figures here are of `ebca7d3`, early in this work, and are the median of seeds 301 to 305.

## How they are made

- A script that starts `lab run`, and not a command inside the lab: only so can it drive the baseline's jar, which has no such command.
- **Ten scattered events** cannot be written as a step, since the set-up gives every node everything. Ten authors with slow clocks post in ten quiet rooms instead.
  Their events lie all over three days of history, and none cites another, so following references finds nothing.
- **Overload** is on a channel of 100 kbit/s with 50 phones. The usual channel would need 700 messages a second to be overloaded twice.
- The checker times only messages that came in the end. A run that ends with some missing is plotted as "never".
- A burst is counted in frames, not in seconds, so on a quiet channel it is long: 32 frames are five seconds at 2 messages a second.

At `1b5250d3` none of the 270 runs lost a message, and none ended with views that differ, as three of the first design's had. Only [runs of losses](bugs/k20-runs-of-losses-cost-air.md) and 30% loss had become clearly dearer.

## What they showed at `ebca7d3`

| | Then | Baseline |
| --- | --- | --- |
| Airtime from 100 to 1,000 phones, broadcast | 2.21 → 2.37× | 2.49 → 2.71× |
| The same over connections | **1.77 → 3.26×** (since [mended](relay.md#unicast-in-a-large-crowd)) | 2.81 → 3.06× |
| Ten events among 2,000, and among 200,000 | 4.2 kB, 4.4 kB; 13 s both | 6.4 kB, 10.3 kB; 35 s, 30 s |
| 20,000 events behind | 130 s | 552 s |
| Delivered a second at capacity, and at twice that | 34, **12.5** | 33, 17.7 |
| Airtime at 10% loss in bursts of 4, and of 32 | **3.5×, 6.5×** | 3.5×, 6.5× |
| p99 at 1 message a second | **19 s** | 12 s |
| Bytes an event to catch up at 20 kbit/s | **1,364** | 762 |

The bold figures lie between or beyond the standard scenarios, and none of those shows them.
With bursts and 20 to 30% loss, "left this device" took 69 and 83 s in two runs of `beb0cb2`, which we lengthened to see whether it would come at all.
