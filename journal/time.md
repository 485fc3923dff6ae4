# Time: what is shown, and what is ordered by

**The problem.** An event had one clock, which an honest author raised above all that it had seen. A phone that was a day ahead only had to join, and every later message was
shown as tomorrow, a millisecond after the last. The order then counted messages and no longer followed time: across a split the quiet side came first, and a phone
with an old disk put its next message before its own earlier one.

**Chosen.** An event carries its sender's wall clock, which is shown, and an optional advance, which only orders. Each node keeps an order clock for each room, which jumps to any accepted
event from the future and keeps running. The rules are in [the protocol](../docs/protocol.md#7-what-an-honest-author-does), and so are [their limits](../docs/protocol.md#93-wrong-clocks-and-forks).

Since then the order clock has come to [outlive the store](bugs/k7-p6-order-after-a-lost-disk.md), and to [start from a time that the nodes agree on](bugs/p4-order-across-hosts.md).

**Options.** Only the last was built.

| | |
| --- | --- |
| Refuse or ignore events from the future | Nodes would differ, or the event would stay at the foot of its room |
| Take the lead from the events alone, as time minus clock | A slow sender looks far ahead, everyone follows, and the next slow message does it again |
| One order clock for the venue | Anyone could move the order of rooms that they are not in |
| An order key of fixed width | Whoever signs the largest stops the clock for good |
| **A clock for each room, set by arrivals; a key that is relative, with a capped step** | An arrival is never early, so no clock overtakes the fastest, and there is no largest key |

A wiped phone saw nothing arrive, so it does use the second option, once for each room. That can move the room ahead by the error of a slow clock, which is less than a day.

**Forks.** There were three known ways to fork: a refused send that counted as signed (mended), a host restored while alone, and a standby whose predecessor learnt of a restore late. The last
two cannot be known in time, so a fork is now harmless: the branches are ordered by real time. The leap of one second after each start, which was meant to do that, is gone.

**Wrong guesses.**
- We first followed only the rooms that a client had opened. A phone restored before its app had looked at the room then forked out of order.
- With the wall clock left untouched, two events of one millisecond had equal clocks, and a restored phone was not told of the second. Events of one burst now differ by a millisecond.

**Measured.** `wrong-clocks` has phones a day ahead, a year ahead and ten years behind, a split, and old disks. It held on 20 fresh seeds, simulated: times shown were exact, and no message stood more than 0.3 s
out of turn, where 30 s is allowed. As processes the figures were 0.1 s and 0.8 s. The first run as processes was 31 s off on every message: the lab had taken its zero from before the nodes were up.
