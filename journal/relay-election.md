# Electing relays on a real floor

`docs/sync.md` describes the design and defines its terms. This entry says how it came about. Figures are from the lab's checker, simulated. Those of the
options were taken while the code around them was still changing, so compare them only within one line. The last section has the figures of what ships.

## The problem

The first design (`relay.md`) assumed cells: everyone hears everyone, one hub serves a cell, and bridges join cells. A floor has no cells. Delivery falls
off with distance, so every phone sees a different set of hubs, and each of the special cases (border, bridge, lookout, understudy) fired at once.
`first-design.md` has the figures: of the 14 new scenarios only `room` held; `hall` took 9.3 times the message bytes and `crowd-both` 27 times.

## The choice

The hubs form a connected dominating set, chosen from two hops of knowledge, as in Span (Chen and others, 2001). One office replaces hub, bridge and
understudy. There are three rules: a node stands if it or its neighbours hear no hub well, or if it reaches two things that are not connected; and a hub
resigns if it gives notice and nobody objects. A tree from one root, which `DESIGN.md` models, was not built. It needs the whole floor to agree after
each split, and forged roots need a defence of their own. So this is a choice by argument and not by measurement.

## What was tried

| Question | Options, with their figures | Kept |
| --- | --- | --- |
| Who stands for a node with no hub? | The node itself stands at the edge of the crowd, and then needs a further hub to connect it. A neighbour that has a hub is connected already. | The neighbour; the node itself as a last resort |
| How well is a new hub heard? | Taken to be good until shown bad: every faint hub looked worth connecting to, and `hall` elected 86. | Measured first, from a frame counter in the beacon |
| Which of several rivals stays? | By name, `room` took 2.7×. By the number of neighbours heard, 1.75×. | Neighbours |
| May a hub in a doorway replace a room's? | It saves air, but walkers carry the doorway's hub off. | Only in crowds of over 45 |
| Hubs where pocketed phones are fed | One hub leaves with its owner's screen. Two shortened the waits in `changeover`. | Two |
| Whose digests does a leaf answer? | Every hub's: each question is asked several times. Only its parent's: a faint hub can be the only way to another partition, and five of six such scenarios never converged. | The parent's, and those of a hub that names another partition |
| Whom may a leaf ask for missing shares? | Only its parent: `rejoin-bridge` caught up in 105 s, since the parent sent everything again. Any hub: 59 s. | Any hub |
| A long catch-up where broadcasts run at 18 kbit/s | By broadcast, `real-phones` took 189 s. Over connections, 146 s. | Connections; the limit of 90 s is still missed |
| False alarms in a quiet crowd | `crowd-quiet` took 4.8×. Not judging a hub by its reaction to little talk: 2.9×, and 5 of 8 seeds held. With a retraction said three times, a longer wait for it, and one more beacon of patience: 2.6×, and 16 of 16. | All four |
| Gaps between hubs on crowded Wi-Fi | Filled at once, up to 13 nodes stood after a hub's loss, and the worst of 16 seeds took 7.6×. Doubted while the channel is full or hubs are new: 4.4×. | Doubted |
| Spare shares at the start of a catch-up | With 18% spare, a short catch-up through Wi-Fi-fed rooms met its 13 s on 10 of 16 seeds. With 28%, on 15. With a wider margin on the last parcel alone, on 13. | 24%, and a wider margin |
| May a doorway's hub replace one that feeds its room from Wi-Fi? | If so, one radio serves three cells, and `summit` caught up in 41 to 47 s (limit 45). If not, in 20 to 35 s. | No |
| A gateway that is the hub of a rush | It also sent the home server's events of 1 kB. That overfilled its radio, and 500 listeners asked for names at once: `keynote` took up to 35 s to catch up (limit 20). Waiting longer for names did not help. With those events left to catch-up, 13 seeds took 5 to 12 s. | Left to catch-up |

## Wrong guesses

- We blamed the false alarms in `crowd-quiet` on a noisy estimate of the delivery rate. A longer memory and a lower threshold changed no figure at all.
  A trace of each lost parent showed plain runs of lost beacons. The cost came from the retraction, which a tenth of a hundred listeners missed.
- We expected the new design to be smaller. It is not: the module grew from 15,889 lines to about 17,800. Electing relays got simpler, but pocketed phones,
  slow broadcasts, small frames and rate control are all new, and none of the catch-up code was deleted.
- The fuzzer found two nodes on Wi-Fi that stood and yielded to each other for ever. A hub now does not yield to one that took office to reach it, and one
  that has stood three times in two minutes stays.

## What ships

Simulated, on seeds from 101 up, judged by the lab's checker. Frames are not sealed. Figures are the median and, in brackets, the worst run. Waits are in
seconds, for the first span of the run and its slowest path. Airtime is for each of the scenario's `copies`. To repeat a run:

    scripts/make-scenarios out/scenarios 101
    ./harbor lab run out/scenarios/hall.json --mode simulated --out out/hall

| Scenario | Runs that held | p90 wait | Caught up | Airtime | What was missed |
| --- | --- | --- | --- | --- | --- |
| `room` | 10 of 10 | 2.1 (2.2) | 6 (13) | 1.77 (2.94) | |
| `crowd-both` | 10 of 10 | 2.4 (2.6) | 8 (17) | 2.22 (2.38) | |
| `pockets` | 10 of 10 | 4.8 (5.4) | 6 (27) | 2.31 (2.77) | |
| `packed` | 10 of 10 | 7.9 (9.0) | 115 (125) | 1.86 (1.89) | |
| `wifi-slow` | 10 of 10 | 0.14 (0.42) | 3 (6) | 2.68 (2.94) | |
| `wifi-filtered` | 10 of 10 | 0.60 (0.73) | 1 (3) | 2.00 (2.26) | |
| `small-frames` | 10 of 10 | 3.9 (4.1) | 10 (18) | 3.14 (3.53) | |
| `wrong-clocks` | 10 of 10 | 2.9 (3.8) | | | |
| `hall` | **5 of 10** | 5.7 (10.1) | 23 (103) | 2.92 (3.71) | Airtime or catch-up. Hubs come and go too often among walkers. |
| `changeover` | **3 of 10** | 4.1 (4.2) | 35 (56) | 2.01 (2.09) | The wait while people walk, mostly across the gateway. |
| `guest-wifi`\* | **0 of 2** | 0.62, 0.90 | 2 | | One to three rooms had 88 to 90% in time. |
| `keynote-hall` | **0 of 2** | | 70, 79 | 4.02, 4.15 | Catch-up (45) and airtime (3). |
| `real-phones`\* | **0 of 3** | 1.2 | 174 (179) | 2.65 (2.70) | Catch-up (90). |
| `summit-floor`\* | **0 of 1** | 29 | not by the end | | **The views still differ when the run ends**, as in the first design. |
| `summit-links` | **0 of 4** | 6.2 | 500 (507) | | **Catch-up (240); the first design took 203.** The scenario ends before the views agree, so these runs were lengthened to 1,100 s. With one hall, 21 seeds took 209 to 272 s. The cause is not known. |
| `summit`\* | 3 of 3 | 2.5 (2.7) | 28 (38), then 16 (17) | | |
| `crowd` | 10 of 10 | 2.4 (2.5) | 9 (12) | 2.22 (2.25) | |
| `crowd-quiet` | 10 of 10 | 2.8 (4.3) | 14 (21) | 2.62 (2.76) | |
| `crowd-wifi` | 10 of 10 | 0.11 (0.14) | 2 (4) | 2.39 (2.45) | |
| `crowd-links` | 10 of 10 | 5.4 (5.5) | 13 (17) | 1.79 (1.80) | |
| `rejoin` | 10 of 10 | 2.6 (2.8) | 20 (26) | 3.60 (3.81) | |
| `rejoin-bridge` | 10 of 10 | 2.7 (2.8) | 63 (77) | | |
| `keynote` | 13 of 13 | 4.1 (4.7) | 10 (12) | 2.13 (2.53) | |
| `keynote-narrow` | 2 of 2 | 2.9, 4.4 | 30, 32 | 2.28 | |
| `corridor` | 10 of 10 | 6.3 (7.4) | | 5.08 (5.75) | |
| `faults` | **9 of 10** | 5.1 (12.05) | | | One run waited 12.05 s across the gateway (12). |

`tiny`, `forty`, `mule`, `custody`, `hostile`, `newcomers` and `gateways` held on 10 of 10. `summit-10k` was not run. A star marks runs from just before the
last row of the table of options above. In `keynote` the wait across the gateway has doubled, since no other hub now repairs what the gateway misses.

Of 3,000 fresh fuzz seeds, two thirds of them with floors, connections, walkers and pockets, 7 failed. Six exceeded the limit on idle traffic. In seed 923929 a
moderator's act was still unanswered when her phone was destroyed 16 s later. None of these 3,000 lost a message or ended with views that differ. Seeds with other extras did:
[pockets without connections](bugs/k4-y8-pocket-without-connections.md), and [all extras at once](bugs/k9-fuzzer-extras.md).
