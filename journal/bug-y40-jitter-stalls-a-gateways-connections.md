# Y40. A second of jitter on Bluetooth connections makes a gateway starve its hall

- **Status:** open
- **Test:** `StrainedConnectionsTest.aGatewayFeedsItsHallThoughTheDelayVariesByASecond`
- **Cost:** none measured
- **Known issue:** Where a gateway feeds ten or more phones over Bluetooth connections whose delay varies by about a second, at three messages a second, the phones show few new messages for as long as that lasts. Wi-Fi avoids it.

**How it showed.** `lab fuzz --endless --seeds 770014` ended with 20 views that differed, three minutes after the talk had stopped, on a channel that was mostly empty. Cut down to a gateway and ten phones, 795 of 945 messages had not reached everyone at the end. It holds with 300 and 600 ms of jitter, and fails with 970. The code before the fix to [X1](bug-x1-jitter-stalls-a-hall.md) fails it too.

**Cause.** `PathDelay` learns a delay only while the node is not pressing on the channel, which `SharedChannel` takes to mean a rate under 1,000 bytes a second. With many peers waiting, the step for fairness alone keeps the rate between 1,000 and 3,300. So the delay is never learnt, and the channel counts as congested for good.

**Fix.** Tried: in `SharedChannel.measured`, compare the rate with `HARMLESS_RATE * Math.max(1, shares)`. The gateway then learns the delay in about 40 s, the small venue catches up in 3 s, and seed 770014 passes. So do `SharedChannelTest`, `OverloadTest`, `UnevenLinksTest` and the tests of `harbor.lab.mesh`.
But with it `real-phones` ends with one phone's view still different, where it catches up in 194 s without. So the change was undone. It probably takes that scenario's true queue for the path's delay. Left to try: tell the two apart by whether the delay falls when the rate does.
