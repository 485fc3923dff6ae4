# TG5. A restart forgot the hours for which the machine was off, so erasure came late

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `ErasureTest.soItDoesAfterAFurtherRestart`, `ErasurePropertyTest`
- **Cost:** none

**How it showed.** With `--erase-after=60`, a power-off and then one more restart, a text went after 97 s.

**Cause.** [RU4](ru4-corrected-clock-erases-at-once.md)'s fix brought it in: the credit for the stop was only in memory.

**Fix.** The clock's note keeps the reading from before each of the last 16 stops of the machine. A restart of the process alone is timed by the steady clock, and earns no credit. Before, it let a later correction of the venue's time count as time that had passed.

**What was weighed.** Adding the credit to the clock once it is known is simpler, but an order that came between the start and that moment would get it too, and be carried out early.
