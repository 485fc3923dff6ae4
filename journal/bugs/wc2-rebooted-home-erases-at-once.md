# wc2. A rebooted home server erased at once

- **Status:** fixed
- **Found by:** an outside test of the operator's tools, from reading
- **Test:** `ErasureTest.aHomeServerThatARebootSetsRightShortensNoDay`, `aHomeServersDayWithThePowerOffCountsOnceAGatewayBearsItOut`
- **Cost:** a home server that hears a phone before a gateway has borne out its time does not count the hours for which it was off. It erases up to a day later

**How it showed.** A home server was three days slow, and a reboot set it right. After one phone's message it erased a text whose day had not passed.

**Cause.** A home server's time is never provisional, so a phone's clock was enough for `ErasureClock` to take the correction for time with the power off.

**Fix.** Only the word of a home server or a confirmed gateway earns that credit. Nothing changes for other nodes. The limit of [UC6](uc6-restart-lets-a-correction-erase.md) stays.
