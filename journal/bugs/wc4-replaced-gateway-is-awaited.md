# wc4. After a loss, a home server waits for a gateway's disk that was replaced

- **Status:** partly fixed
- **Found by:** an outside test of the operator's tools, by reading
- **Test:** `NeedlessWaitsTest.thoughThatGatewaysDiskWasOnceReplaced`
- **Cost:** none
- **Known issue:** it still waits if the disk was replaced after the backup was made.

**How it shows.** A gateway's disk is replaced, and the home server is later restored. It says for 15 minutes that it is catching up.

**Cause.** It counts its gateways by device, and the old disk's device is not revoked. To count by badge was the fault of [vf1](vf1-spare-gateway-levels-an-emptied-home.md): a replacement looks just like a stand-in for a hall that is cut off.

**Fix.** Only the device that last served the badge is awaited ([wc3](wc3-restored-home-stays-catching-up.md)).
