# X5. One false count every 100 s silenced a restarted gateway's hosted guests for ten minutes

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BoundedWaitTest.norDoAStrangersFalseCounts`
- **Cost:** none measured

**How it showed.** Six frames from a stranger had a guest's posts refused for 570 s.

**Cause.** For ten minutes after a start, a guest's first event in a room waited for any gap that anybody spoke of.

**Fix.** That wait comes out of the same [60 s](k6-refusals-without-end.md) as every other, so a liar can spend it once after each start. The test is the reproduction, with two false counts.

**Review.** The test fails if the guests' wait has no limit. [Random faults](k6-refusals-without-end.md) with false counts found no longer wait.
