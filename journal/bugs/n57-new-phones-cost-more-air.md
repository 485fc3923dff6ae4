# N57. A quiet hall of phones that have just started takes more than three times the message bytes

- **Status:** fixed
- **Found by:** a developer, while trying to remove the lab's exception in N53
- **Test:** `OpenBugsTest.aQuietHallOfPhonesThatHaveJustStartedSendsAtMostThreeTimesTheMessageBytes`
- **Cost:** a few requests and mixes when talk begins

**How it showed.** With the exception of [N53](n53-fast-phone-stops-asking.md) taken out, `crowd-quiet` took 2.67 to 3.78 times its message bytes, and was over 3 on 8 of 12 seeds. With it, the figure is 2.55 to 2.79.
The test keeps the exception and restarts every phone, after which they ask too. Three of six seeds were then over the limit, at up to 3.19, and two of six with no wrong clock. Without the restart none was.

**Cause.** Phones that have just started ask their neighbours for the time. Slow ones, once told, polled mostly one another. On some seeds a leaf that had lost the hub's first repairs also set off a second election.

**Fix.** A leaf of a large, quiet crowd now asks its hub for a mix, up to five times, before it stops believing it. That ends the second election. Left to try: ask the hub alone, and let the lab start phones that have not been told the time.

**Since the redesign of sync** the test that was expected to fail [passes](../the-manual.md#the-known-issues-measured-again). Which change did that was not traced.
