# D4. On a real phone the node's clock leaps just after its start

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `SleptBeforeStartTest`
- **Cost:** none measured

**How it showed.** On a phone that had slept since its boot, the node skipped the hold on sends and did not say that it was catching up.

**Cause.** The clock began to count the time asleep only after the node had been built.

**Fix.** The service makes `WakeLocks`, which sets that up, before any node. The reproduction passes.

**Review.** A reading of the fix found no way round it. Nothing new was run against it.
