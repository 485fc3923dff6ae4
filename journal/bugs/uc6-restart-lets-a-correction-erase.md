# uc6. After a plain restart, a corrected clock still erased at once

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `ErasureTest.clocksThatWereEquallyWrongShortenNoDayAfterARestartEither`
- **Cost:** a node whose time does not go back to the home server does not count the hours for which its machine was off. It erases up to a day later

**How it showed.** Three gateways from one image were all three days slow, and had no line. A thief deleted a message, their processes were restarted, and the line came back. The text left every store at once, and revoking the thief brought nothing back.

**Cause.** The three had confirmed each other's time. [RU4](ru4-corrected-clock-erases-at-once.md)'s fix then took the correction for time in which the node had been off, though the machine had run on.

**Fix.** Only a stop of the machine earns that credit ([TG5](tg5-restart-forgets-the-hours-off.md)).

**With a reboot too,** such gateways cannot tell their correction from three days with the power off. So a time that rests on neighbours alone earns no credit either, before or after the stop. Crediting only what the machine's own clock has counted was weighed, but a clock that is set right during the boot counts the three days too.

**Its limit.** The home server's time is the venue's. If that is itself days slow, and is set right while every server is off, no node can tell that from a power cut of those days.
