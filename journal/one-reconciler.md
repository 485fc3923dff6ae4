# One reconciler

[The pull](the-pull.md) was added beside the older comparison of whole stores. Each had its own items, retries and limits, and a returning crowd spent its last seconds in further rounds of digests, after lost listings.
The whole store is now one more topic of the pull. [The tour](../docs/sync.md#the-pull) has the design.

## The options

| Option | For | Against |
| --- | --- | --- |
| Sweep each room, between servers too | No topic for the store | 11,000 questions prove that nothing differs. An event's room is not known until it can be placed, and enrolments have none |
| A tree of digests over the rooms, and then their sweeps | Few questions | The tree is a second mechanism. Rooms go from new to old, so an empty server would hold most events waiting |
| **The store is a topic** | One question proves two nodes level, and one sweep serves phones and servers | Something must still decide when a phone's store is worth a sweep, so `Appetites` stays |

Only the last was built. Two phones' stores need never be equal: a difference that spare air cannot carry is let go, as before.

## The figures

All are simulated. "Before" is commit `a77a46be` as the median of seeds 1 to 4, so other changes of the same day have a part in the difference.

| | Before | After | Limit |
| --- | --- | --- | --- |
| `rejoin`, seeds 1 to 4 | 24 s | 14, 24, 26 and 17 s | 18 s |
| Its airtime | 3.9 | 3.8, 3.8, 4.3 and 4.6 | 4.5 |
| `rejoin-bridge`, seeds 1 to 3 | 65 s | 58, 64 and 59 s | 55 s |
| `crowd`'s p99, seed 1 | 4.7 s | 4.6 s | 5 s |
| `mule`, seed 1 | 230 s | 230 s | |
| `custody`, seed 1 | 8.7 s | 6.5 s | |

Before it was merged with that day's other changes, `rejoin` took 13 to 19 s on eight seeds, and `rejoin-bridge` 55 and 56 s. Which change cost that, if any, is not known.

Two instances of `Sync`, with two million events in 11,000 rooms and a round trip of 100 ms, but with no store and no signatures:

| One lacks | It takes |
| --- | --- |
| 10 events | 1.3 s, and under 1 kB of comparing |
| 908, scattered | 1.9 s, and 24 kB |
| The last 195,000 | 13.5 s |
| Everything | 102 s, or 20,000 events a second |

The first question about so large a store costs a second of the processor, for the sums of its blocks.

## What went wrong on the way

| What was tried | What happened | What mended it |
| --- | --- | --- |
| Leaves gave digests, so that their hub would sweep them | Each became a source for others too. `rejoin` took 22 s and 5.7 times its bytes | A question counts as a digest: 16 s and 3.8 |
| A helper that was slow to begin was taken to be out of reach | All went back to one radio: 20 to 27 s | It is given up only once its parcels have ended |
| Several leaves swept the returning side for what it had brought | 20 to 27 s | Those who are ahead give way |
| A short first listing | Its rest came a round later | The asker says how many hints it will take |
| Requests were repeated plainly while the source was busy | A newcomer with four rooms took 22 s, and not 17 | A busy source is only reminded |
| A newcomer's sweep of the store ran beside its rooms' | Its parcels stood in front of the first pages | The store waits for the rooms |
| Names that the fetcher was only waiting for counted as on order | A sweep was put off for 45 s | A leaf does not count them |
| Sleepers were offered events like anyone else | Ten copies of each, and the venue never fell quiet | A sleeper asks for itself, one neighbour at a time |
| Requests for made-up names raised no doubt | A liar drew 8.6 times its bytes, against a limit of 8 | They count as futile, and a doubting leaf sweeps one stranger at a time |
| The backlog's half of `Fetcher` was taken out | It saved 31 lines, since hubs still name what they volunteer | It was put back |

## What is left

`Reconciler`, `Inquiry`, `Describer`, `Stocktakes`, `Drawers`, `Floor`, `Train`, `Credit`, `Standby` and `Unheeded` are gone, with the items `Ask`, `Listing` and `Sketch`. About 2,700 lines went, but 2,400 came in their place.
Finding a difference was the small part. Most of the code decides when to look, who asks on a shared channel, and what to believe, and those needs did not go away.

| Still there | What would let it go |
| --- | --- |
| `Appetites`, `Stalemates`, `Turn`, `SleeperDigests` | Phones never sweep stores. Walkers would then carry only cargo, and `rejoin` would need overheard sweeps of rooms |
| `Offers`, `Deputies`, and the backlog's half of `Fetcher` and `Server` | Hubs neither name nor volunteer a backlog, and `rejoin-bridge` is pulled |
| `Shortfall`, `Tally`, `HomeLag` | Nothing. They remember that a node is behind once its source has gone |

- `rejoin`'s 26 s on seed 3 are a race. The returning hub offered what it had brought just before it heard the other hub's question, so all of that was ordered from its one radio.
  It could hold back a long offer for a round trip, or the sweep's helpers could take over such orders. Neither was tried.
- In `real-phones`, a whole window of relayed requests can stall for 25 s, about ten times in a run. They may be waiting behind the relay's own backlog.
- `rejoin-bridge` is bound by the bridge's radio, whose pace overshoots and falls back.
- The figures for false listings and sketches in `SECURITY.md` are from the old items. `StrangerTest` holds the new ones to the same limits.
- A liar that keeps naming events can keep a node's status at "catching up", though it holds everything.
