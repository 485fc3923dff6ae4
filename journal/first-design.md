# The first design on every scenario

These are the figures of the first design of sync, good and bad. The second is measured against them. Each is one simulated run:

    scripts/make-scenarios out/scenarios 1
    ./harbor lab run out/scenarios/hall.json --mode simulated --out out/hall

The commit is `535cd91`, whose sync and events are those of `d48f5ae`, unless a table says otherwise. At that commit the lab did not run Wi-Fi's
discovery, so the Wi-Fi rows leave out its bytes. Bold is a broken promise, and limits are in brackets. Waits are in seconds, for the slowest class
of path; several figures are for several spans of the run. Airtime is a multiple of the message bytes, for each of the scenario's `copies`.

## The cells that it was tuned on

Every promise holds.

| Scenario | p90 wait | Caught up | Airtime |
| --- | --- | --- | --- |
| `tiny` | 3.3 | 6.7 | |
| `crowd` | 2.4 | 12 | 2.21; idle 19 B/s |
| `crowd-quiet` | 3.3 | 0 | 2.65 |
| `crowd-wifi` | 0.03 | 1.8 | 2.46 |
| `crowd-links` | 5.4 | 11 | 1.77 |
| `forty` | 1.1 | | 1.45 |
| `rejoin` | 2.5, 2.0 | 15 | 3.51 |
| `rejoin-bridge` | 2.5, 2.2 | 48 | |
| `keynote` | 2.0 | 14 | 1.96 |
| `keynote-narrow` | 2.3 | 28 | 2.08 |
| `corridor` | 6.1 | | 5.04 |
| `mule` | | 228 | |
| `custody` | | 8.8 | |
| `newcomers` | 2.3 | 4.4 | |
| `gateways` | 0.33, 0.26 | 4.0 | |
| `faults` | 4.6 | | |
| `hostile` | 3.4 | | |
| `summit` | 2.4, 2.4 | 32, 14 | |
| `summit-links` | 4.9 | 203 | |

`summit-10k` was not run again. At `17c16619` it caught up in **102 s** (60), with nothing lost: see [that run](summit-first-design.md#summit-10k).

## New cells, and floors that only broadcast

| Scenario | p90 wait | Caught up | Airtime | Else |
| --- | --- | --- | --- | --- |
| `wrong-clocks` | 3.8 | | | **Three messages stand before their sender's earlier ones, and others up to 291 s out of turn** (30) |
| `small-frames` | | | | **It cannot run**: cutting the first event into slices fills the heap |
| `packed` | **42, never** | **never** (150) | **8.26** (3) | **The views differ** |
| `wifi-slow` | 0.03 | 2.2 | **3.05** (3) | Idle 30 B/s (200) |
| `wifi-filtered` | **186** | **never** (30) | **29.4** (3) | **Idle 346,000 B/s** (2,000); **the views differ** |
| `guest-wifi` | **never** | **never** (10) | | **The views differ** |
| `room` | 2.4 | 29 (30) | 2.08 (3) | Idle 82 B/s (100) |
| `hall` | 3.1 | 4.0 (45) | **12.7** (3) | At `343956c`, where the simulator runs it on all cores, airtime is **9.3** |

"Never" means not by the end of the run. The lab had no `clocks` check at that commit, so an independent judge gave that figure.

## Floors that broadcast and connect

These need the phone's choice of Bluetooth neighbours, which had changed by the first commit at which the lab ran it. So each was run twice at
`5be6c8b`, whose sync is still the first design's. **New** is that commit as it is. **Old** has the package `harbor.node.link.bluetooth` of `d48f5ae`
put back, but for its `Radio` interface, and advertises once a second where Android did so four times.

| Scenario | Neighbours | p90 wait | Caught up | Airtime | Else |
| --- | --- | --- | --- | --- | --- |
| `crowd-both` | old | 2.2 | 9.3 (30) | **118** (3) | **Idle 7,592 B/s** (100) |
| | new | 2.2 | 17 | **27.3** | **Idle 179 B/s** |
| `pockets` | old | 3.2 | **39** (30) | **5.84** (3) | |
| | new | 3.2 | 5.1 | **5.74** | |
| `keynote-hall` | old | | **never** (45) | **77.7** (3) | **The views differ**: the first counts 65 of 501 members |
| | new | | **never** | **62.2** | **The views differ**: the first counts 50 |
| `real-phones` | old | **never, never** | **never** (90) | **7.54** (3) | **The views differ** |
| | new | **20, never** | **never** | **6.67** | **The views differ** |
| `changeover` | old | **51, never, never** | **never** (60) | **5.70** (3) | **The views differ** |
| | new | 6.5, **never, never** | **never** | **5.33** | **The views differ** |
| `summit-floor` | new | **never, never** | **never** (45) | | **The views differ.** It took 18 minutes on 4 threads; the old was not run |

Of the 14 new scenarios the first design passes one, `room`.
