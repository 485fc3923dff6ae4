# Y40. A second of jitter on Bluetooth connections makes a gateway starve its hall

- **Status:** fixed
- **Test:** `StrainedConnectionsTest.aGatewayFeedsItsHallThoughTheDelayVariesByASecond`
- **Cost:** a true queue on a thin channel with many peers may be taken for the path's delay

**How it showed.** `lab fuzz --endless --seeds 770014` ended with 20 views that differed, three minutes after the talk had stopped, on a channel that was mostly empty. Cut down to a gateway and ten phones, 795 of 945 messages had not reached everyone at the end. It holds with 300 and 600 ms of jitter, and fails with 970. The code before the fix to [X1](bug-x1-jitter-stalls-a-hall.md) fails it too.

**Cause.** `PathDelay` learns a delay only while the node is not pressing on the channel, which `SharedChannel` takes to mean a rate under 1,000 bytes a second. With many peers waiting, the step for fairness alone keeps the rate between 1,000 and 3,300. So the delay is never learnt, and the channel counts as congested for good.

**Fix.** `SharedChannel` counts a rate as harmless up to that much for each waiting peer. The gateway then learns the delay in about 40 s, the small venue catches up in 3 s, and seed 770014 passes. So do `SharedChannelTest`, `OverloadTest`, `UnevenLinksTest` and the tests of `harbor.lab.mesh`.
