# D3. In a pocket, a node or a radio that fails once stays off

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `PocketRestartTest`, `PocketRecoveryTest`
- **Cost:** the processor stays awake for up to three tries after a failure, about 50 s in all

**How it showed.** With the screen off, a node whose start had failed had not tried again after 30 minutes, and a radio was off for 570 s after one exception.

**Cause.** `Handler.postDelayed` does not count the time asleep, and a failed node had given up its wake lock and its alarm.

**Fix.** The service owns the wake lock and the alarm. Retries and the radio's time limits use `ElapsedTimer`, which counts sleep. The first three tries hold the lock, and later ones run at the alarm, so that a lasting failure does not empty the battery. Both reproductions pass.

**Review.** A reading of the fix found no way round it. Nothing new was run against it.
