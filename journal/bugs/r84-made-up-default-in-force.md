# R84. A hostile admin could put levels in force that nobody could use

- **Status:** fixed
- **Found by:** the project's own tests, run by a developer
- **Test:** `ConcurrentLevelsTest.theOlderFormPutsNoMadeUpDefaultInForceThatNobodyCouldCite`
- **Cost:** a change of protocol that only a modified client can meet. Histories that `6803a93` wrote keep their verdicts

**How it showed.** In `ConvergenceTest` with `-Dstories.salt=8181`. The levels gave everyone 50, and posting took 50, but a member's post was refused.

**Cause.** One change claimed that the default had been 50 already, and so granted nothing. A second, in the older form, cited it and replaced the whole table with what it listed. The made-up default was then in force, and no event granted it.

**Fix.** The older form replaces the table with what it grants. Where all changes have the older form, that is what it lists.

**Review.** An event of the older form grants all that it lists unless it builds on one with a `replaced`, so no history of `6803a93` is touched. `ConvergenceTest` and `HonestHistoriesTest` pass with fresh seeds.
