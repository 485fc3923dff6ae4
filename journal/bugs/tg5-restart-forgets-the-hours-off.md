# TG5. A restart forgets the hours for which the machine was off, so erasure comes late

- **Status:** open
- **Found by:** an outside test of the fixes
- **Test:** expected to fail: `ErasureTest.soItDoesAfterAFurtherRestart`
- **Cost:** none

**How it showed.** With `--erase-after=60`, a power-off and then one more restart, a text went after 97 s.

**Cause.** [RU4](ru4-corrected-clock-erases-at-once.md)'s fix brought it in: the credit for the stop is only in memory. Erasing early, as before, is worse, since it is final.

**To try.** Keep each credit in the note, with the time before which entries get it.
