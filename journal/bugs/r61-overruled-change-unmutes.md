# R61. A change of levels that built on an overruled one could undo somebody else's demotion

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `ConcurrentLevelsTest.aChangeThatBuildsOnAnOverruledOneUnmutesNobody`
- **Cost:** none measured

**How it showed.** With honest users alone. Cy was muted, at level -1, while someone else was promoted across a split. A later change lost a dispute about a third user, and its author made one more. Cy was then at 0 again, though nobody had asked for that.

**Cause.** A change takes over the grants of a lost one that it cites. Any entry that differed from the standing levels counted as a grant if it was above the level in force: one that was merely listed for the first time, or even a demotion.

**Fix.** An entry is taken over only if it grants more than the standing levels did, too. See section 5.1 of the protocol.
