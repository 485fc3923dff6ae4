# R63. A demoted admin could use his old level by hiding the demotion behind one of his own

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `ConcurrentLevelsTest.aDemotedAdminCannotHideHisDemotionBehindOneOfHisOwn`
- **Cost:** none measured

**How it showed.** In a room where 40 may change the levels and 100 may delete, an admin was lowered from 100 to 50. He signed a change that repeated his old level, a deletion that cited it, and a step down to 49 whose cut kept the deletion. The deletion was accepted.

**Cause.** Of the demotions before an event's power, only the last binds it. He had made the last one himself, and chose its cut and the levels that it listed.

**Fix.** That demotion leaves its subject no higher than the level in force just before it, and its cut counts only if it is the one that took the level which the event relies on.
