# X2. A third of a second of multicast from a stranger froze every node for many minutes

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `FrameCostTest`, `LinkQueueTest`
- **Cost:** none measured; a datagram is dropped once its link has spent 3 s on other frames

**How it showed.** After 110 frames a gateway took no message for 331 s. Three frames from any badge froze the home server for a minute.

**Cause.** A name of a real event with a wrong length had the store read again at every span, 700,000 times for one frame. Repairs and empty listings were
costly too. Frames shared one queue with everything else, and were kept however old they were.

**Fix.** An empty listing from a fed peer, which the fuzzer found, has 4,000 events read at most.
 `Transcript` reads such a name's event once, and spans count only on broadcast lanes. `FrameAllowance` counts the reads, the solver's steps and the
passes over held events that a frame causes, and drops the rest of a frame that has spent more than an honest one can.

`LinkQueue` gives each link slices of 50 ms, between which the node serves its other links, its timers and its clients. Within a link, peers share the time by
start-time fair queueing. A stream loses nothing, and only waits.

The reproduction passes: both nodes took a message at once. The fuzzer in `FrameCostTest` fails on the old code.

**Review.** Frames of forged events got round the slices: see [M43](m43-forged-signatures.md), which is mended. `FrameFuzzTest`, which has a whole node, finds the empty listings on the old code, and on today's without `FrameAllowance`.
