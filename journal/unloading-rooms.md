# Unloading the rooms that nobody has opened

**The problem.** A gateway with 512 MiB, and so a heap of 256, died while it copied a venue of 30,000 people, 11,001 public rooms and two million events. It slowed from 5,000 events a second to a few hundred at about 550,000, and then ran out of memory. `Rooms` never unloaded a room, and a decoded join takes about 1.1 kB.

Three things loaded every room, though no guest was in it: the warm-up after a start, each search of the directory, and the restorer, which asks of all talk whether it was withdrawn.

## The options

| Option | Result |
| --- | --- |
| Unload the least recently used, and let the directory search a heading of each room | It survived, but copied only 800 events a second, since the restorer loaded a room for nearly every message |
| Have the restorer note unloaded rooms, and look at them later | Its note of those rooms is written whole at each change, which would be 220 kB a turn. Not built |
| **Keep a summary of an unloaded room: its heading, and who may have lost talk there** | Built. About 5,000 events a second again |

A room that was opened is pinned, since its readers must hear of each change. The others are bounded by their state events. A summary is dropped whenever anything but a post comes for its room, and all are dropped at a revocation.
`UnloadingTest` feeds 1,000 random histories to a node with no room to spare and to one that keeps all, and compares searches, verdicts and the restorer's question after every event. It fails if the summary is not dropped, or if it leaves out who may have lost talk.

## The bound

It was first a sixth of the heap. At 1.82 million events, 227 of the 256 MB were then live, and the copy had slowed to 1,400 events a second. The store's indexes took about 115 MB of that.
The bound is now a fifth of what the heap has beyond 200 MB, and at least 10,000 events. The gateway then copied all two million events in 968 s, at 414 MiB resident, and served talk afterwards with a median of 0.03 s. That is one run, on a machine whose load was over 100, so the time says little. A start on the whole store was not tried.

## What is left

- The indexes still grow with the venue's past, so such a gateway has little to spare.
- A room that a guest has once opened stays loaded until the next start.
- A page of the directory loads its rooms, for their counts of members. Where those are over the bound, each request loads them again. That was not timed.
- Only the collector G1 was tried. A machine that really has 512 MiB gets the serial one.
