# R62. A user could pair a new level with a right as it was before a raise

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `ConcurrentLevelsTest.aNewModeratorCannotNameTheLevelsFromBeforeARightWasRaised`
- **Cost:** none measured

**How it showed.** A room raised the level for deleting to 100, and later made Ben a moderator at 50. With a modified client he cited his promotion, and named levels from before the raise in `after`. His deletion was accepted, though no levels had ever allowed it. Posts, settings and invitations were open in the same way.

**Cause.** The [merging of levels](h2-r2-n3-levels-replace-each-other.md) lets an event take its right from any levels that it names, so that a promotion and a concurrent lowering add up. Nothing asked whether the named levels were out of date.

**Fix.** Named levels do not count if they come before a change of that right which the event's own power rests on. A concurrent lowering comes after the raise that it undoes, so it still counts (`aRightThatIsLoweredAgainAddsUpWithAPromotion`).
