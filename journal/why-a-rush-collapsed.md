# Why a rush collapsed

All figures are simulated, and each is one run. They are the seconds from the last word of `keynote-hall`'s rush until everyone has all of it. The runs end 58 s after that word, so "never" means not by then.

## The problem

[Broadcasting a rush once](broadcasting-a-rush.md) left two faults. In 2 of about 25 runs the channel stayed full, and on some seeds one or two phones took 40 s and more.

Before this work, twelve new seeds (31 to 42) took 10 to 13 s, except for one of 38 s. None collapsed, and nor did the seed that had, since other changes had redrawn it. So the collapse had to be provoked.

## Two causes

**Crossings.** In the old trace, one hub had given up its only link as weak before the rush, and 92 phones began to send queries as the rush started. That suggested that its leaves had a partition of their own.
Every connection across such a border may become a crossing, and each crossing carries all the talk, which its end then broadcasts again.

To test this, half of the hubs were made to keep their own names for 6 s around the start of the rush. Seed 32, which takes 10.8 s without that, then sent 200 to 265 kB/s over connections, where the channel carries 125 at any one place. Ten seconds later the hubs had fallen as low as 1.7 kB/s, and the run was stopped.

**A full channel passes for a slow radio.** A radio measures how long its broadcasts take, and that includes the wait for the channel. A hub under load measured 1,750 bytes a second, and lowered its pace to that. Phones then left the broadcasts for a tree of connections, which added a copy for each.
This was found in a *thin hall*: 150 phones that say the same 1,000 events on 250 kbit/s.

## What each change gained

Each row includes those above it. No ablation of the final design was made.

| Change | Forced split, seed 32 | Thin hall, seed 1 | Thin hall, seed 2 |
| --- | --- | --- | --- |
| None | jammed when stopped | never; 3.2× | never; 5.3× |
| No crossings in a rush | 49 s; 6.7× | never; 3.3× | never; 4.4× |
| Hubs keep half of the channel | | never; 3.2× | never; 5.1× |
| No sweeps by broadcast, and no former hubs as parents | 46 s; 5.9× | | |
| Crossings close after 16 events in place of 40, and a radio's best measure stands | **38 s; 3.9×** | **51 s; 1.8×** | never; 5.0× |

The share for the hubs showed no gain by itself, because the radio's measure still capped their pace.

## The last phone

On seed 21 one leaf heard its hubs half of the time, and asked them by name for a minute while its connections stood idle. On seed 31 one had heard a far hub once, and had missed its resignation. When that phone posted, it came back as a parent with a guessed rate of 89%.

| | Seed 21 | Seed 31 | 150 phones, seeds 4, 7, 8, 11 and 15 |
| --- | --- | --- | --- |
| Before | never | 38 | 24, never, 24, 30, never |
| The leaf sweeps its rooms at a peer | 18 | 31 to 36 | 37, 32, 23, never, 38 |
| It does so only once the rush has ebbed | | | 24, 39, 22, 29, 50 |
| **It asks peers by name** | 19 | 29 | 20, 49, 22, 28, 45 |

A peer that is itself catching up is no keeper. So the sweep took a round trip of 2 s for each range, and its failures widened into searches on the broadcasts. Asking by name was the only way that made none of these slower.

## The result, and its cost

| New seeds | 51 | 52 | 53 | 54 | 55 | 56 | 57 | 58 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Caught up, s | 13.7 | 13.9 | 13.1 | 13.4 | 14.0 | **20.3** | 14.6 | 12.4 |
| Airtime | 2.07 | 2.01 | 1.74 | 2.07 | 1.70 | 2.89 | 1.72 | 2.35 |

The median is 13.8 s, against 11.6 s on the twelve other seeds before. The same seeds were not run on both builds, so **the usual run may have become 2 s slower.**

## Not reached

- **Three thin halls of four are still not level after 58 s.** In the one that was traced, 21 phones took office in the middle of the rush. At 450 kbit/s, two seeds took 42 and 33 s, against 42 and 25 s before.
- A split still costs 27 s, since crossings flood the channel for the first second. Fewer crossings for one border would be the cure.
- No test in the suite provokes the collapse. `SupplierTest` covers only the choice of a parent.

## Backfill that yields

[This patch](backfill-yields.patch) lets backfill aim at half the queue once one has stood for 15 s, and sets a delay that outlasts that apart on trial. With it, the three cases of `RateControllerTest` that are expected to fail passed.
That rests on a narrow setting: with a queue counted as standing from 85% of the target, and not 75%, two cases with jitter failed.

Its first form also set apart a queue that only a hub shows. That failed one case each of `CrowdedFeedTest` and `ExtrasTest`, and no other older test of sync, the node or the lab. The patch has a mend for it, after which only that seed of `ExtrasTest` was run, and passed. So it is not applied.
