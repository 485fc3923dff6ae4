# H11. A clock that was ahead pinned the choice of notifications

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `session.test.ts`: "a choice of notifications is later than the last"
- **Cost:** none measured

**How it showed.** A later choice went back to the earlier one within 25 s.

**Cause.** The choice with the later stamp wins, and the stamp was the wall clock.

**Fix.** A stamp is now later than the last one, too. The reproduction passed when it was run again.

**Review.** The change was read, and no fault found. A test fails when the fix's key line is taken out. No new attack was run.
