# Bidding for office

Figures are simulated in [the honest lab](an-honest-lab.md), unless they say otherwise. Times count from the rush's last word.

## The problem

On five seeds, `keynote-hall` took 3.5 to 5.5 times its messages' bytes, for a limit of 3. On two of them its last phone took 55 and 79 s, for a limit of 45.
A trace of every frame showed that each hub costs about 400 kB, or 0.6×, and all else 500 kB. Five to seven hubs carried the rush, and some were elected during it.
A model of the floor needs 6 hubs if they are placed by chance, 4 if each is the best of five, and 3.6 if each is the best of all.

The trace found five causes.

| Cause | Mend |
| --- | --- |
| A node remembered 32 orphans, and in a quiet crowd had to hear one of them twice. Beside 200 orphans it never did. So only those who heard *few* orphans stood | Sixteen at once are proof enough |
| The gateway drew its turn among 500, so a phone was the first hub, and the gateway an extra one | A server does not wait |
| Rivals ranked by their neighbours, which chose the middle of the hall again and again | Bids: the node that hears the most orphans, of those who hear a hub well |
| A far listener of a busy hub took the leap in its count of frames for a forgery. It then set the link to 100% for 20 s. That happened 777 times in half a minute of one run | A count may leap by 8 for each frame heard, and an overtaken beacon is skipped. It then happened 4 times |
| The last phones lacked one to four events that were in none of their hub's parcels: its own, those that went live, and those that it had pulled from an author whose clock was over a minute slow | All of those go into parcels |

## What each step gained

The election alone was run with 350 or 400 phones, on five seeds. Each row has the rows above it, and the draws shift with each.

| Step | Hubs 60 s after the start | Nodes that ever took office |
| --- | --- | --- |
| Before, with 500 phones | 4 to 13 | not counted |
| Bids, and the server first | 3 to 6 | 9 to 136 |
| Sixteen orphans are proof, and gaps are bid for too | 5 to 7 | 6 to 9 |
| Nobody bids until a new hub has been measured, and no hub is elected for a weak link | 3 to 6 | 3 to 7 |
| A node that hears a hub well outbids every orphan, ties go to the more central, and a hub that was never heard well makes no gap | 3, 3, 5, 3, 3 | the same |

## What ships

**`keynote-hall` meets both goals at the median, but about one seed in five still misses a limit.** Each row has new seeds. Nothing was lost in any run. The last change, which ends bids under brisk talk, came after all of them.

| Build and seeds | Half of the phones level | Nine in ten | The last: median (worst) | Air: median (worst) | Runs that held |
| --- | --- | --- | --- | --- | --- |
| Before: 8101 to 8105 | 18.6 s | 20.2 s | 33.2 (**79.3**) s | **3.89 (5.54)×** | 0 of 5 |
| The first bids: 8201 to 8210 | 13.0 s | 14.5 s | 17.3 (32.5) s | 2.13 (**4.49**)× | 7 of 10 |
| Every candidate answers a bid, and slow clocks are allowed for: 8301 to 8310 | | | 15.1 (**46.5**) s | 2.48 (**3.58**)× | 8 of 10 |
| A busy hub is measured rightly from afar: 8501 to 8504 | 11.5 s | 13.2 s | 18.3 (**66.3**) s | 2.20 (**3.13**)× | 3 of 4 |
| The limit; the goal; the floor | | | 45; 20; 5.5 s | 3; 2.5; 0.9× | |

**The floor.** The rush is 137 kB, and deflates to 490 shares, which are 129 kB on the air and 144 kB at a tenth lost. A hub's radio sends that in 11.5 s, beginning a second after the first word.
So it ends 2.5 s after the last word, and with a second of flight for each of three hubs in a row, the floor is **5.5 s**. The floor of the air is the authors' 166 kB, three hubs' 432 and 24 of later talk: **0.9×**.

| The air of seed 8205, with four hubs, one change before the last | kB |
| --- | --- |
| The hubs' parcels: 490 shares each, 170 spares, and 60 on request | 679 |
| Frame headers | 290 |
| The authors' copies | 165 |
| Talk that went live, with its mixes and names | 144 |
| Receipts | 91 |
| Queries and replies | 61 |
| The end of the roster | 58 |
| All else | 64 |
| In all: 2.24× | 1,552 |

**Why the last are last.** They stand in corners, 16 to 17 m from their hub, and hear half of its frames. Their top-ups can double what that hub sends, and the hubs behind it wait for that.

**Why some seeds still miss.** A gateway in a corner makes five hubs, which is about 3×. And where only two or three phones are left in a corner, their few calls say little, and the bonus for a central place decides.
On seed 8501 six hubs in a row were so elected 15 to 20 m from that corner, whose last phone took 66 s. Left to try: such orphans call more often, so that a bidder can measure them as it does a hub.

**As processes,** 70 phones and a gateway stood in a room of 24 by 6 m, on five cores. They were level after 19.7 s, and nothing was lost. But they took **6.8×**, where the simulator has 6.6 s and 2.8×.
The excess is mostly queries and replies in the 40 s after the rush. That was one run, and it was not traced. So real processes do not confirm the gain.
Its record shows that the nodes used all five cores throughout, and that the two hubs were still answering queries 15 s after the last phone was level. Two guesses failed to bring that about in the simulator. With every sync of a disk taking 0.3, 1 or 2.5 s, it took 3.3, 3.3 and 4.3× (the last had not caught up by its end). With the phones starting over 2, 40 or 80 s, just before, it took 4.0, 3.2 and 4.0×. In neither did queries and replies pass 40 kB, where the processes had 119.

## What it costs

- Without a server, a silent crowd has its first hub after 18 s, and not 12.
- Hubs that die are replaced more slowly, and fewer are spare. Where 35 of 90 phones were killed twice, talk's p90 was 7.5 and 9.7 s on two seeds, and 16.4 s on an earlier build. Without any bids it was 4.1 and 3.2 s.
  So nobody bids under brisk talk, except after a rush, and it is now 8.9 and 7.1 s. That gave back some of the gain in `hall`: 1.87× with bids throughout, and now 2.14×, on seed 1. A hall that talks briskly from its start is therefore elected nearly as before.

## The regression of `changeover`

After the bids, seed 1 missed two limits: one room had 77% of its talk in time while people walked, and the p90 across the gateway was 16.5 s afterwards, for 12.

**Two guesses were wrong.** Slow radios were thought to bid, for want of a measure of their speed. But that floor's radios are fast, and no hub in a trace took its own for slow.
And the server's going first was blamed, since seed 1 held where it [waited its turn](bidding-for-office-server-waits.patch). But both ways began with five hubs, and seeds 2 and 3 held without that change. It had only changed the draw.

A trace of each hub's term and links showed two causes.

- **A feeder's second hub had been deleted** along with the bids, on the evidence of `pockets`, which has one room. Here half the phones are in pockets, so a hub lasts under a minute, and its successor takes about ten seconds. In a row of four rooms, each such change cut the floor in two.
  Now, for two minutes after a node has heard of a sleeping hub, no way between two hubs may depend on one other. A hall without pockets, such as `keynote-hall`, never pays for that.
- **A far hub was measured as a perfect one.** A busy hub sends some 20 frames a second, and its beacons count them in eight bits. At 19 m, most beacons are lost, and the count wraps round between two that are heard, or seems to have gone back. The gateway and a hub then rated such a link at 100% for a minute, and the hub between them resigned.
  Now a count after two missed beacons is not taken for a forged one, and after four it is believed only if it shows a poor link. A count of 16 bits would be exact, but would lengthen every beacon, and was not tried.

| The p90 on Bluetooth while people walk; and across the gateway afterwards, in seconds | Seed 1 | Seed 2 | Seed 3 | Air |
| --- | --- | --- | --- | --- |
| Before | **10.2; 16.5** | 8.1; 4.9 | 6.9; 5.4 | 1.49 to 1.63× |
| The server waits its turn | 6.5; 5.3 | | | 1.50× |
| The count alone | **10.5**; 8.9 | 6.8; 4.4 | **11.6**; 4.4 | 1.54 to 1.66× |
| Hubs name no link below 60% of the leaves' rate, alone | **9.3**; 4.3 | | | 1.57× |
| The spare way alone | 6.4; 4.3 | | | 1.53× |
| The spare way, and two hubs for every leaf | 5.7; 6.7 | | | 1.51× |
| The same, and no link below 60% | 5.7; 4.1 | 6.9; 4.1 | | 1.49 to 1.56× |
| **The spare way and the count** | 7.2; 4.2 | 6.8; 4.0 | 6.8; 4.0 | 1.46 to 1.54× |

Bold runs missed a limit. So the spare way mends the walk, and the count gains nothing there. Afterwards it is the count that matters, though one seed is little evidence. Two hubs for every leaf took three more rules for a gain that one seed cannot show.
All of this is simulated. The last row's seeds 2 and 3 ran with [a change of dialling](one-queue-no-shortcuts.patch) that was then dropped.

## What failed

- **Counting calls from the start.** An orphan that had heard no hub counted four rounds of calls, and outbid the connected nodes, which had begun anew.
- **Ignoring bids all at once** after rounds without a hub: 102 nodes took office in one second.
- **Keeping silent once outbid.** A node behind the silent ones then took itself for the best.
- **Beacons 150 ms apart** overtake each other, and each such pair froze the measure of a link for 20 s. To distrust every frozen measure left hardly a node that could bid.
- **Made-up hubs** restarted every round of bids. `StrangerTest`'s false bridge then made 37% of the talk late, and 26 to 31% once their rate was limited. Without bids under brisk talk it makes 13%.
- **Long top-ups last** ([the patch](bidding-for-office-top-ups-last.patch)). With 350 phones, three seeds took 12.9, 10.8 and 20.5 s, against 11.2, 12.4 and 20.9 s without it.

## Two costs that were blamed on the roster

- **`CrowdOfStrangersTest`'s rush** took 3.3 and 3.7×. In a rush, the digest of a server's newest *settled* events covers old talk, and each leaf took it for talk that it had kept up with. So 125 leaves swept 64 old messages.
  A leaf now also counts what it holds after that range. With 250 phones the air fell from 4.13× to 2.27×.
- **`corridor`** gives the same figures with the roster switched off, and is not mended: eight seeds took 5.6 to 7.6×, and three missed the limit of 7. In two of those the scenario destroys a doorway's hub, and the room's hub then repeats everything for two minutes, most likely for leaves that call themselves distant.
  To repeat only between hubs that have seemed apart for 15 s mended one other seed. It was not kept.

The slow crowd on a narrow channel took 4.5 to 8.5 kB/s by the draw. Three newcomers' first beacons had passed for orphans, and the gateway then resigned in favour of a phone. A first beacon is no longer proof, and five seeds take 5.6 to 6.0 kB/s.

## Switching mechanisms off

They were switched off in groups, and not on the fuzzer or the summits.

| Off | Result | |
| --- | --- | --- |
| The test for weak links | Fewer hubs: a leaf that hears 55% costs less in top-ups than a hub of its own | Deleted |
| A feeder's second hub | `pockets` holds. In `keynote-hall` it had elected hubs for orphans' feeders | Deleted, which was [a mistake](#the-regression-of-changeover) |
| The stand-in for a rush, and the two guards against many new hubs | Four seeds of 350 phones hold. On one, 26.8 s without the stand-in, and 30.0 with it | Deleted |
| `noteClaim`, `noteGone`, `LivenessProbe`, `hasOvertakenBacklog`, `isOnlyAnAuthor` | Each fails its own unit test | Kept |
| `noteClaim`, `noteGone`, `dependsOnAWalker`, `noteStarving`, `spansCells`, `retract`, `uncarried` and `retold` together | `WalkingTest` fails on 11 cases, and `HallsTest` on 8. `WalkingTest` passes without `noteStarving` alone | Kept |
| `shareOfRush` | KB23's hall took 45 and 80 s, for 40 and 78 | Kept, and not settled |
| `backUpParent`, `goesFirst`, `wouldDelayRepairs`, `isDense`, `isInOneRush`, `askForProof`, `callAcross`, `isIdleInACrowd`, `isFlapping`, `isRelayingRush` | `HallsTest`, `WalkingTest`, `BlockadeTest`, `SparseTalkTest` and `HarshLinksTest` pass | Kept for now: they were written for scenarios that were not run. They are about 170 lines |
