# Y108. After a burst on lossy Bluetooth connections, new talk misses its 10 s

- **Status:** fixed
- **Found by:** a tester of the fixes
- **Test:** `OpenBugsTest.talkIsInTimeSoonAfterABurstOnLossyConnections`
- **Cost:** none, since nothing was changed

**How it showed.** Six phones shared 300 kbit/s, and said 150 long messages in 10 s. Of the talk from 18 s after that, the p90 was 16 to 28 s as processes, where it had been 5 to 8 s at `8e0f318d`. Simulated, it was 21 to 30 s, and had been 4 to 6 s. On a channel of 1 Mbit/s the effect is small.

**Cause.** It came with the third change for [Y93](y93-summit-on-connections-ends-unfinished.md), by which answers keep to the rate for a minute after the channel was full. Probably new talk waits for the repairs that those answers carry, though the channel is under 40% used. That was not traced.

**Fix.** None was tried. The change was kept, since without it a phone of `summit-links` ends with another history than the rest, which is worse. Left to try: keep to the rate for so long only where many radios are in range.

**Since [one queue](../one-queue.md).** A rate for backfill that had never been used began at 1,000 bytes a second after the overflow, and grew by 8% a step. It now hastens back to half of what was being sent. On eight seeds the p90 is 3.3 to 5.2 s.
