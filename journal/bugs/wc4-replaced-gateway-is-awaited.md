# wc4. After a loss, a home server waits for a gateway's disk that was replaced

- **Status:** fixed
- **Found by:** an outside test of the operator's tools, by reading
- **Test:** `NeedlessWaitsTest.thoughThatGatewaysDiskWasOnceReplaced`, `aRestoredHomeServerIsLevelThoughItsGatewayWasReplacedAfterTheBackup`
- **Cost:** none

**How it shows.** A gateway's disk is replaced, and the home server is later restored. It says for 15 minutes that it is catching up.

**Cause.** It counts its gateways by device, and the old disk's device is not revoked. To count by badge was the fault of [vf1](vf1-spare-gateway-levels-an-emptied-home.md): a replacement looks just like a stand-in for a hall that is cut off.

**Fix.** It waits for badges ([wc3](wc3-restored-home-stays-catching-up.md)), and any device counts that a whole home server has filled before ([the comparison of logs](../servers-compare-logs.md)).
