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
| Spare shares at the start of a catch-up | SPARES |

## Wrong guesses

- We blamed the false alarms in `crowd-quiet` on a noisy estimate of the delivery rate. A longer memory and a lower threshold changed no figure at all.
  A trace of each lost parent showed plain runs of lost beacons. The cost came from the retraction, which a tenth of a hundred listeners missed.
- We expected the new design to be smaller. It is not: the module grew from 15,889 lines to about 17,800. Electing relays got simpler, but pocketed phones,
  slow broadcasts, small frames and rate control are all new, and none of the catch-up code was deleted.
- The fuzzer found two nodes on Wi-Fi that stood and yielded to each other for ever. A hub now does not yield to one that took office to reach it, and one
  that has stood three times in two minutes stays.

## What ships

FIGURES
