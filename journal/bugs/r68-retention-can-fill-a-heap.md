# R68. What many hostile badges retained for one another could fill a phone's heap

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `RetentionTest.aRetainedEventThatACutKeepsTakesUnder80BytesOfMemory`, `anIdThatIsRetainedAndNeverSentTakesNoMore`
- **Cost:** none measured; the bounds of `CostFuzzTest` are unchanged

**How it showed.** In [the benchmark of hostile badges](../figures-of-earlier-builds.md#hostile-badges), after [the fix of K1](k1-r5-r6-overdraft-erases-what-others-rely-on.md). Ten badges made a node hold 103 MiB of a 128 MiB heap.

**Cause.** Each retained event had objects and map entries in `Retention`, in `Ancestry` and in sync's `Proofs`: some 230 bytes, for up to 80,000 events for each accomplice. An id that was named and never sent took more still.
Two costs also grew with the number of honest users who relied on a flood. Each had a bit for every id up to the highest that it reached, and each one over its budget had its own list of the flood's hints.

**Fix.** Ids are numbered once, in `IdNumbers`, and all that is known of them is kept in arrays of ints. A retained event now takes under 80 bytes, so a whole budget takes at most 6 MiB. That is the bound for each accomplice, and no more than
[other hostile graphs](../../docs/protocol.md#32-what-a-badge-can-cost) take for each badge. A retainer's own bits cover only the pages that it reaches, and the proof that one is over budget is listed only when it is asked for.

The benchmark's graph `retained-flood` now leaves 54 MiB live, of which 14 are there in peace. That is less than some graphs without any retention take.

The table cannot be slowed by ids that are made to collide, since each bucket is a tree of the ids' bits. The second test uses such ids.

Keeping the retained set in the store would take the last 80 bytes off the heap too. But every verdict asks whether ids are void, and every arrival of a retained event changes counts, so each would read the disk. It was not built.

**Review.** The rewritten tables gave the reference's verdicts and retained sets in the same runs as [R64](r64-retained-events-reset-a-room.md). The benchmark was not repeated.
