# R68. What many hostile badges retain for one another may fill a phone's heap

- **Status:** open
- **Test:** none yet; the benchmark's graph `retained-flood` measures it
- **Cost:** none measured
- **Known issue:** Ten colluding badges with modified clients made a node hold 103 MiB of a 128 MiB heap, and held its posts up for 30 s on a busy machine. More could stop a phone's node.

**How it showed.** In [the benchmark of hostile badges](../docs/performance.md#hostile-badges), after [the fix of K1](bug-k1-r5-r6-overdraft-erases-what-others-rely-on.md). No node ran out of memory there.

**Cause.** Each retained event takes some 200 bytes of memory, and each accomplice may retain two allowances.

**Fix.** The memory for each event was reduced, but it still grows with the number of accomplices. Left to try: keep the retained set in the store. The fix of K1 stays, since without it one badge could erase other people's messages.
