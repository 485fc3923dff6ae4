# Y107. On connections that lose nothing, a backlog can still outrun the rate of a congested channel

- **Status:** fixed
- **Found by:** a developer, while tracing [Y93](y93-summit-on-connections-ends-unfinished.md)
- **Test:** `CrowdedFeedTest.soItDoesOnConnectionsThatLoseNothing`
- **Cost:** none, since nothing was changed

**How it showed.** By reading, and in that test. No scenario has shown it.

**Cause.** The last three causes of Y93 were mended only for connections that can lose frames. A real phone's Bluetooth connections lose none, and are as they were. The test shows the second of the three.

**Tried.** The first two fixes were also applied to those connections. The thin channel of `StrainedConnectionsTest` then caught up in 551 s on average over 64 seeds, against 550 s without them.
Five of those seeds took over its limit of 600 s, against four. But one of the five is among the test's 16 seeds, and none of the four is. Four other forms of the fixes each missed on one of the 16 too.
So that test passes partly by chance, and its venue must become quicker before these fixes can be extended to it.

**Since [one queue](../one-queue.md).** Both kinds of connection are paced by the same code, and the test passes.

**Since [the rate has gone](../no-rate-for-bluetooth.md).** Such a connection keeps to no rate, and its test is gone. It takes a frame only when the air has carried the last.
