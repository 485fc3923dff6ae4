# RU4. A corrected clock erased at once

- **Status:** fixed
- **Found by:** an outside test of the rules of rooms
- **Test:** `ErasureTest.aCorrectedClockShortensNoDay`, `aDayWithThePowerOffCountsOnceOthersBearTheClockOut`
- **Cost:** a node that nobody can tell the time does not count the hours for which its machine was off, so it erases that much later. One small write an hour while an erasure waits

**How it showed.** A gateway that was three days slow got its line back, and erased a thief's deletions 6 s after they were made. Revoking the thief brought nothing back.

**Cause.** The day was the absolute difference of two readings of the venue time, so a correction in either direction counted as time that had passed.

**Fix.** `ErasureClock` counts only what is known to have passed: the steady clock, sleep, and a stop within one boot. After a reboot it goes on from its last reading. The stop counts only if the venue time was borne out before and after. What an earlier release has queued gets a new day.

**What was rejected.** Shifting the queue at each correction, as `ArrivalLog` does, misses a clock that is set right by a reboot. That looks just like a stop of three days.
