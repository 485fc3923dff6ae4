# uc6. After a plain restart, a corrected clock still erased at once

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `ErasureTest.clocksThatWereEquallyWrongShortenNoDayAfterARestartEither`
- **Cost:** none

**How it showed.** Three gateways from one image were all three days slow, and had no line. A thief deleted a message, their processes were restarted, and the line came back. The text left every store at once, and revoking the thief brought nothing back.

**Cause.** The three had confirmed each other's time. [RU4](ru4-corrected-clock-erases-at-once.md)'s fix then took the correction for time in which the node had been off, though the machine had run on.

**Fix.** Only a stop of the machine earns that credit ([TG5](tg5-restart-forgets-the-hours-off.md)).

**What stays.** If such gateways are also rebooted before their correction, they cannot tell it from three days with the power off.
