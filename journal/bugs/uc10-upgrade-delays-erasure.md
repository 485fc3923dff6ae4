# uc10. The upgrade delayed waiting erasures by up to two days

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `ErasureTest.allThatAnEarlierReleaseHadQueuedGoesADayAfterTheUpgrade`
- **Cost:** none

**How it showed.** Of two deletions that `06b0d33a` had heard 50 s apart, with a delay of 60 s, the second was carried out 110 s after the upgrade.

**Cause.** The new clock began at the oldest entry's time, so each later entry also waited out its distance from that.

**Fix.** The clock begins at zero. Every old entry then lies ahead of it, and is queued anew at once.
