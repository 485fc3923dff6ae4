# vd1. A resting full node refused the repeat of a confirmed upload

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `RefusalsWhenFullTest.aRepeatOfWhatItHoldsIsConfirmedMeanwhile`
- **Cost:** none

**How it showed.** A browser that repeated an upload was told 20 times of 20 that nothing was saved, though the room showed it.

**Cause.** [The rest after a failed write](kb26-full-server-reads-its-indexes-again.md) refused every write, even one that would store nothing.

**Fix.** A write whose event is held already is tried as before.
