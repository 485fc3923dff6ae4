# The simulator on all cores

**The problem.** `summit` must be simulated in 10 minutes and 20 GiB. On one thread it took 6 to 8 s for each simulated second, so about 50 minutes.
A profile was flat. All wall times here are from a shared machine with a load of 30 to 70 on its 32 cores, one run each.

## How to share the work

Only C was built. The others were ruled out on paper.

| | Why not |
| --- | --- |
| A. All hearers of one frame at once | A barrier for each frame, and nothing to share where links are unicast |
| B. Nodes run ahead of the world by the least delay | Some effects come back at once: a client's next step, a sender destroyed when its message has left, an attacker's answer. Each would need a rule |
| C. Nodes run behind: their effects reach the world one window late, and each flight is that much shorter | |

**We chose C** (`ParallelEngine`), with windows of 8 ms. Nothing in a window can depend on another node, whatever the effect is. Effects are merged in the
order of the nodes, so the threads cannot change the record. The first 30 s of `summit` gave the same hash on 5, 6 and 10 threads.

Its price: a power cut also takes the last 8 ms of what a node did, so it cannot catch a node that speaks 3 ms before its sync. And no flight is under 8 ms.
So scenarios under 600 nodes stay on one agenda, as does the fuzzer's audit. Five of them gave the hashes that they had before, and took no longer.
`keynote` was run both ways as a check: p50 0.97 and 0.98 s, p90 1.57 and 1.60 s, p99 4.29 and 4.36 s.

The world is still one thread. It is 2% of the work in `summit`, and 10% in `summit-links`, where every frame is a task for each neighbour.

## The node's own work

We guessed that the multiplications of GF(256) were the cost. They were already a table. In steady talk, 60% of all time went to following repair streams,
and more than half of that to trees of boxed integers. A Wi-Fi cell had more than 16 speakers, so transcripts were thrown away and begun again all the time.

| Change, each with the same record by its hash | Measured |
| --- | --- |
| Unknown cells as bits, names in one array, and a mix summed eight bytes at a time | after 135 s on 9 threads the run was at 72 s; then after 113 s, at 127 s |
| Simulated disks share what they all began with, and equal `Placed` records | 3.4 → 2.7 GiB in use at 30 s, and half the time in the collector |

Not built: putting off a mix until its names have come. They follow it in the frame, so a listener that lacks nothing still sums it. That is a tenth of the
time that is left, but it would change what a listener believes between the two items, and so the protocol.

Before the disks were shared, the whole of `summit` (seed 1, on `b08537e`'s code) took 453 s on 9 threads: 2,700 s of CPU, and 14.4 GiB.

Once bridges sent less (`27a6863`) it took 1,400 s of CPU and 10.4 GiB. Its first 137,000 lines were the same on 8 threads and on 32.

## Memory

A heap above 32 GiB doubles every reference, and the JVM goes there unasked when told to use half of a large machine. `summit-10k` filled 40 GiB before its
first second that way. With short references and shared disks it starts in 22 GiB: 12 for each node's `HeldSet`, and 9 for the state of the room that all are in.
Both are a real phone's own. A heap of 31 GiB was full at 15 s, so it needs `-XX:ObjectAlignmentInBytes=16`. We did not run it to its end.

A fixed young generation of 3 GiB was a mistake: on a small machine it would be the whole heap. It is a share now.

The air has since been [divided into halls](simulator-halls.md).
