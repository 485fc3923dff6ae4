# Floors

**The problem.** The lab had only cells, in which everyone stands still, always listens and shares one channel. The first design of sync passed
every scenario there. A real hall has places, a range, people who walk, phones in pockets, and a radio that both broadcasts and connects. The keys
for those were silently ignored, so a floor would have run as a cell and flattered the protocol. The rules are in
[docs/scenarios.md](../docs/scenarios.md#floors), and [the first design's figures](first-design.md) show what they revealed.

## Choices

**The radio is the shipping interface.** In the mode `both` the air implements `harbor.node.link.bluetooth.Radio`, as Android does. We did not
build the alternative, a lab that lists neighbours by itself: it would leave out the code that chooses them, and its bytes. Those matter. On
`crowd-both` one choice of neighbours costs 118 times the message bytes and another 27, under the same sync.

**A frame joins the backlogs when it is handed over**, and not when its turn comes. So a backlog is one number, the time at which the air around a
node is free, and a frame needs one event. The price is that a sender with a long queue makes its neighbours wait a little early.

**A connection has one write under way.** The next is taken when the last has left. That is all the flow control there is, and it is what `Radio`
promises. Many busy connections can still hold a backlog above 2 s and so silence all broadcasts: each adds 2 ms, and a keynote has over a thousand ends.

**Where the rules left room:**

| Question | Answer | Why |
| --- | --- | --- |
| A node leaves the fringe and is back within 4 s | The connection goes on, and loses nothing | That is what a supervision timeout is |
| A node restarts within 4 s | The other end is told after 4 s | A restarted radio knows no connection |
| May a node that does not advertise be dialled? | No | A real one cannot be |
| Are advertisements exactly periodic? | Each gap varies by 10% | At one a second, half of all pairs would never meet a pocket's window |
| When is a dropped broadcast "done"? | After 0.1 s | A sender that waits for it would otherwise spin with the clock standing still |

**Many machines.** Each machine already had a whole copy of the air, and repeated the others' frames in it. It now repeats their advertisements, dials,
writes and closes too. Only a dial's outcome must be the same everywhere, so the caller's machine draws it and tells the others. Writes are numbered,
since a stream with a hole would be worse than one that ends.

We ran six phones on a line, with a walker, a pocket, a pause and a power cut, as processes in three shares on loopback, and simulated; once each.
Every promise held. The shares' airtime was 6% below the simulator's in the mode `both`, and 7% above it with broadcasts alone.

## Speed

`hall`, with the first design's sync, on a machine with a load of 17 to 25 on its 32 cores; one run each.

| | Wall time | CPU |
| --- | --- | --- |
| One thread, as for any scenario under 600 nodes | 84 s | 99 s |
| [In windows of 8 ms](parallel-simulator.md), on 8 threads | 25 s | 107 s |

So scenarios with 200 nodes or more on floors now run in windows. The record had the same hash on 3 threads and on 8. The two engines do not give
the same record as each other, and `hall` is sensitive: its airtime was 12.7 times the message bytes on one, and 9.3 on the other.

Who is near whom is found by comparing all pairs, once for each sender after each move. We expected to need a grid. In a profile of the first 70 s
of `summit-floor`, before anyone walks, that search was not among the 14 busiest methods of the air's thread, so there is none.

## The checker

It builds its paths from the same `Places` as the air, which is the one piece of logic that they share. An independent judge printed the same
figures and verdicts for `room`, `hall`, `changeover` and `keynote-hall`, and for 100 hand-made records with random places and walks.

## The fuzzer

Seeds 1 to 100, with the first design's sync, at `343956c`; the last row at `5be6c8b`. Without `--with`, every seed's scenario is what it was.

| `--with` | Seeds that fail | How |
| --- | --- | --- |
| `floors` | 0 | |
| `walkers` | 0 | |
| `filtered_wifi` | 0 | The lab did not yet run Wi-Fi's discovery |
| `overload` | 2 | The air is still busy ten minutes later |
| `pockets` | 71 | With broadcasts alone, a phone that stays in its pocket does not catch up, and views differ |
| `frame_sizes` | did not end | `small-frames` shows why: cutting an event into slices never ends if a frame is too small |
| `connections,walkers,pockets` | 4 | The floor is too busy when idle |
