# rs4. A wider count replaced a narrower one that still showed a gap

- **Status:** fixed
- **Found by:** the fuzzer, on seeds 70022, 70104 and 70248
- **Test:** `FuzzTest.whatOnceFailed`, with `wider-count-hides-a-gap`
- **Cost:** none

**How it showed.** A phone woke from a pause, was told of events that it lacked, and did not say that it was catching up.

**Cause.** `KnownGaps` kept one count for each speaker. "Three in this range" gave way to "89 in all". Another event then met the 89.

**Fix.** A replaced count of other ranges stays until it is met, old or disproved.
