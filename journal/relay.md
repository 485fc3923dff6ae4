# Who relays

> This describes the first design of sync. [The relay election](relay-election.md) and [connection pacing](connection-pacing.md) describe what replaced it.

Figures are from the simulator unless it says otherwise, and are mostly of one or two seeds, taken while the design moved.
[The baseline](baseline.md) has the settled ones.

## The problem

A node has one radio, and is not told who hears it. In a hall of 100 nobody should repeat anything. In a corridor of four cells, three of
the hundred must repeat everything. The idle budget is 50 bytes a second for the whole cell, so that each phone can say hello only once in minutes.

## Broadcast: options

The first and the last were built. The others were dropped on paper, for the reasons given.

| Option | Why not |
| --- | --- |
| Flood, staying silent on overhearing | Slow, costly and unsure: see below |
| Neighbour lists and multipoint relays | 100 lists of 100 names is 20 kB a round |
| Listeners subscribe to whoever fills their gaps | A listener cannot tell loss from being out of range. A test that is quick enough fires in some one of 100 listeners all the time |
| **Hubs as landmarks, one bridge for each pair** | Chosen. Only hubs and bridges speak regularly, and the roles stand before the first message |

A bridge steps back only if a better one joins the very same pair. Allowing a chain of better bridges would need fewer, but could send Wi-Fi traffic round by Bluetooth.

### Flooding with suppression, for real

Built in `f1cd676` and removed in `1748718`. Hubs still repair; there are no bridges. Everyone repeats an event in its turn, unless it has overheard enough repeats. Seeds 1 and 2:

| | `crowd` | `corridor`: air; p90; p99 | `corridor`: frames; CPU |
| --- | --- | --- | --- |
| Elected bridges | 2.2× | 5.3×; 6.2 to 6.6 s; about 10 s | about 3,300 |
| Silent after one repeat | 7.8 to 8.1× | 8.4 to 8.7×; 48 to 53 s; 67 to 72 s | 7,600 to 8,400; 9 s |
| After three | 15× | 13×; 38 to 46 s; 50 to 63 s | 11,300 to 11,900; 10 s |
| After one, in a third of the time | 60× | 15 to 16×; 36 to 38 s; 54 to 66 s | 14,300; 9 s |

The guess on paper was that it would only be slow. It is also unsure: the 25 in the middle of a cell mostly speak before the 3 at its edge, and silence them.

## Chains, and people who walk

Chains of 1, 2, 4, 6 and 8 cells had a p90 of 3 to 5, 3, 5, 8 and 10 to 11 s, at 2.5, 3.6 and then about 5.3×. Overlaps of 1, 3 or 10 phones made no difference.
Eight cells miss 10 s on two seeds of three; their hops alone take 8 s.

Walking broke it. Ninety phones stood in three cells, and one at a time stepped into an overlap or out of it. A trace of the offices showed why. A bridge that had walked
on claimed both cells for up to 24 s, since a cut halves the talk, and beacons then slow down. When a hub went, the bridges stopped too. And a cell without a hub
made nine connectors at once. Now silence is counted in events as well as in seconds, a bridge carries on until it is relieved, and its successor sends the last 10 s again.

| p90 in seconds, seeds 1 to 6 | Before | After | Air, before and after |
| --- | --- | --- | --- |
| A step every 5 s | 7.7 to 18.2 | 4.1 to 7.3 | 5.4 to 13×; 5.6 to 8.4× |
| `corridor` | 5.9 to 8.2 | 5.3 to 6.6 | 4.9 to 5.0×; 5.0 to 5.7× |
| A step every second (before the last two changes) | 16 to 34 | **16 to 27** | 9 to 10×; 9 to 11× |

**A step every second is not mended.** Hubs then walk too, and each new one takes 20 to 30 s to be elected and bridged to.
Tried and dropped: both hubs resigning when they meet (no gain); trusting an old hub at first hearing (little); stepping in without waiting a round trip (`corridor` then took up to 7.2×).

### Two bridges where people walk

`WalkingTest` failed with a p90 of 10.4 s, against 10. The guess was that a late commit had slowed it. It had not: over 32 seeds the median was 8.2 s at `bd599e9` and 8.9 s now,
and 5 and 7 seeds missed. The test had been passing by chance. A trace showed that every change of bridge left a hole of about 10 s. The old one took 4 s to find its hub faint, and 4 s to stop
claiming it; then the next waited its turn. That one had often stood there idle for seconds, having also waited 5 s to believe in a hub that was long established.

Now a hub of some standing is believed at once, and a pair has two bridges while one of them is passing.

| Doorway | Median p90, before and after | Seeds at 10 s or more | Air |
| --- | --- | --- | --- |
| The test's, seeds 1 to 32 | 8.9; 3.0 | 7; 0 | 9.0×; 9.9× |
| The same, fresh seeds 701 to 732 | 8.7; 2.2 | 3; 3 | 8.5×; 9.8× |
| Walkers in a random order, 32 seeds | 7.3; 2.2 | 2; 2 | 8.4×; 10.0× |
| A stay of 15 s, 16 seeds | 11.8; 3.5 | 12; 3 | 10.1×; 10.5× |
| Three cells and a step every 3 s, 16 seeds | 15.2; 6.7 | 12; 3 | 16.7×; 20.0× |
| Three cells at rest, 16 seeds | 3.2; 3.2 | 0; 0 | 11.8×; 11.7× |

- **What is left.** In the slow seeds that were traced, a hub stood in the doorway, served both cells, and walked on. Its old cell then takes 30 s to elect another and be bridged. The worst p90 is still 25 s.
- **Two bridges each left it to the other.** When both missed the hub at once, both stepped back, and came again with 10 s of talk to repeat: 12.6× on one seed.
  Now a bridge waits a round trip and a half for its partner's word, and that seed takes 8.8×.
- **Dropped:** counting any frame towards a new hub's 5 s. It gained a little, and made bridges to the short-lived hubs of a first election.
  A `summit` cut down to 283 nodes then had 12% more bridging on two seeds of three. As built, six seeds have 0.7% more frames than before and 0.3% less bridging; seeds differ by up to 13%. The whole `summit` was not run.
- `crowd` is unchanged, and `corridor`, `rejoin` and `rejoin-bridge` are within their spread. A stranger who claims to be passing gets a second bridge, and no more.
- **`ReachTest` then failed**, as it did on 6 of 200 seeds before this change. "A neighbour is online" lasts 30 s, which three lost beacons of 7 s can outlast. A speaker that is online now beacons every 5 s, and none of the 200 fails.
  `keynote` has the same median of 8.7 s to catch up on six seeds, but one of them took 14.4 s, where the worst had been 9.7 s. That one was not traced.

## What went wrong

- **A hub that stands in two cells.** Everyone hears it, so nobody sees two landmarks. The guess was that its repair rate would climb until it
  amounted to forwarding. It did, too slowly: `corridor` seed 1 had a p90 of 12.2 s, and 9.8 to 10.1 s after other fixes, where seeds 2 to 7 had 5.1 to 7.3 s.
  Counting plain requests for each asker, and forwarding when one asks for over a third, gave 7.4 s. It is still the slowest case.
- **A new bridge said nothing of the gap.** What was sent between a bridge's death and its successor crossed only through chains of parents. A new bridge now names the last 30 s.
- **The hub can be the one who is behind.** After a split heals, the smaller group's hub may win the seat. Much of reconciliation had assumed otherwise: see [catch-up](catch-up.md).

## Unicast

`crowd-links` took 2.7× for each receiver. A third of the events sent were duplicates, and each push or name cost another frame of 26 bytes. One copy, with a tenth lost, is 1.35×.
Seeds 1 and 2. How the frames fall on single phones was not measured.

| | `crowd-links`: air | p90 | p99 | Frames | CPU | `forty`: air; p90 |
| --- | --- | --- | --- | --- | --- | --- |
| Flooding (`d5ac03d`, removed in `88fceef`) | 6.5× | 6.4 to 6.7 | 8.3 to 9.3 | 170,000 | 9 s | 46×; 1.2 |
| Plumtree (`88fceef`, removed in `1bfb9c5`) | 2.9× | 12.0 to 12.6 | 17 to 18 | 106,000 | 9 s | 4.6×; 12 |
| Push by distance (the baseline, replaced in `1bfb9c5`) | 2.7× | 6.7 | 9.6 | 108,000 | 9 s | 2.1×; 1.1 |
| **Trees by distance vector** (`1bfb9c5`) | 1.75× | 5.4 | 10.7 to 11.0 | 69,000 | 9 s | 1.46×; 1.1 |

Flooding fills the channel. Plumtree never settles, since events that are under way together prune each other's paths; waiting one or four round trips for a push, not two,
gave 3.1× at 10 s and 2.7× at 17 s. Trees learnt from each author's talk, and trees from a few landmarks, were dropped on paper: three messages in ten are an author's first, and a landmark adds a hop.

With the later change to tallies, seeds 1 to 6 give 1.75 to 1.78×, and a p90 of 5.4 to 5.5 s, **but 6.1 s on seed 4**: the p90 lies near a step, between three hops with a loss and four with a loss.
The routes are learnt during the set-up, which is not counted. Starting all phones 9 s before the talk cost about 0.9 MB more in all, as much as 30 messages, and gave 1.79×.

| Seed 1: all bytes in MB; p90 | Push by distance | Trees |
| --- | --- | --- |
| 30% loss | 11.8; 11.5 | 9.4; 9.7 |
| Bursts of 4 | 9.2; 6.9 | 6.9; **7.9** |
| A phone changes all its links every 10 s | 9.5; 6.8 | 7.0; 5.5 |
| Every 2 s | 10.1; 6.8 | 10.4; 6.6 |
| Ten phones frozen | 9.6; 6.8 | 7.8; 6.4 (p99 17, from 10.5) |
| Links to the nearest five only | 10.2; 11.7 | 6.3; **10.5** |
| 400 phones, beyond the table's 256 | 37.7; 8.0 | 36.0; 7.4, at twice the CPU |
| All on Wi-Fi too (before frames lost their names) | 4.4 | **6.3** |

What it took:

- **Asking for gaps, not thanking for each event.** At first nothing was acknowledged at all, and one seed caught up in 33 s. So tallies go on until the count is confirmed.
- **The first hop twice** took the p90 from 6.2 s to 5.6, for 0.05×. **Frames without a name** saved 0.10×.
- **Silence is not consent.** Where no tree decides, silence after a push was first taken to mean that it was news. With everyone on Wi-Fi too, that filled the channel and stayed so: 19 MB.
- **Shunning.** Without it, ten frozen phones gave a p90 of 15 s.
- **One stranger whose routes flapped** used up everyone's allowance, and froze half-told routes: p90 37 s at 12×. Taking everything back instead gives 8.2 s at 3.8×. A peer's
  changing name did the same, and the fuzzer found routes being told anew in a silent room.
- **Counting to infinity.** With a phone leaving for good every 10 s, a ceiling on detours cut the air from 7.4 MB to 6.7.

## Unicast, in a large crowd

The `connections` sweep gave 1.79× at 100 phones, 2.35× at 300 and 3.36× at 1,000. Each node kept the trees of its nearest 256, so that at 1,000 a tree ended after about three hops, and
guesses took over. Now all keep the **same** roots, those with the lowest names, and an author that is none borrows the nearest tree. Seed 301, unless it says otherwise:

| Air; p90 in seconds | 100 phones | 300 | 1,000 | The run of 1,000 took |
| --- | --- | --- | --- | --- |
| The nearest 256 (`bd599e9`) | 1.79×; 5.5 | 2.33×; 6.5 | 3.37×; 9.0 | 195 s of CPU, 2.1 GiB |
| The lowest 32 | 1.86×; 6.4 | 1.84×; 8.5 | 1.81×; 10.5 | 43 s, 1.4 GiB |
| The lowest 128 | 1.79×; 5.4 | 2.07×; 7.3 | 3.11×; 9.9 | 206 s, 2.1 GiB |
| The lowest 256 | 1.79×; 5.4 | 2.12×; 6.5 | 3.02×; 9.8 | 211 s, 2.2 GiB |
| 64, with routes paced | 1.83×; 6.3 | | 1.81×; 10.2 | 44 s, 1.5 GiB |
| 128, with routes paced | | 1.79×; 7.3 | 1.80×; 10.3 | 56 s, 1.6 GiB |
| **And the root's hops twice** (seeds 301 to 303) | | 1.80×; 7.4 | 1.80×; 9.5 | |

- **Half of the growth was not the trees.** With 128 roots the events took about as many bytes as with 32, but there were three times the frames. The likely cause: telling all routes at once overflows the
  channel when the crowd meets, and `Losses` then calls for many tallies long after. That was not traced, but pacing the routes cured it. With the lowest names first, a root that will be unseated is mostly never told.
- **Pacing every frame of routes** was cheaper among 100 phones that come and go (3.4×, not 4.2×). But a node then told too few changes to take its routes back from a flapping peer, and a test said so. Only a backlog is paced.
- **A fetched event had no tree**, so nobody knew which parent to shun: 30 frozen phones of 300 gave a p90 of 14.5 s. Answers now name the tree.
- **128**, since every mesh up to that size keeps its shortest paths. With 64, 100 phones miss the goal of 6 s. 256 was not tried with pacing.
- **Not built:** trees of their own for frequent senders. They would win back the detour, but the roots would then change with the talk, and anyone can claim to talk much.

Over five seeds the sweep now gives 1.79× at 100, 300 and 1,000 phones alike, with a p90 of 5.5, 7.3 and 9.4 s (`1a9a027`).
The price is the detour: 0.4 to 0.9 s of p90, and at 1,000 phones a p99 of 15 s, from 12. One tree also has no spare copies, where the guesses had many. Seed 1:

| Air; p90 in seconds | The nearest 256 | The lowest 128 |
| --- | --- | --- |
| 300 phones, 30 of them frozen | 3.8×; 8.7 | 3.3×; **10.1** |
| 300, one leaves for 10 s every 2 s | 5.1×; 6.7 | 2.7×; 7.6 |
| 100, the same | 4.3×; 6.3 | 4.2×; 6.4 |
| 300, a stranger lures | 4.3×; 9.4 | 2.1×; 8.3 |
| 300, a stranger flaps | 4.5×; 11.4 | 3.9×; 7.9 |
| 300, a stranger makes up the lowest names (`unseat`) | not run | 4.0×; **10.4** |
| 400, linked to their nearest six | 2.4×; 20 | 2.3×; 22 |
| 160, all in reach of all | 2.5×; 3.2 | 2.4×; 3.2 |
| One hall of `summit-links`, its first minute | 47 MB; 4.5 | 45 MB; 4.6 |

The last three rows were taken while every frame of routes was paced. The last gains little, since most of its events come from Wi-Fi at many places, and those borrow no tree.
