# wc4. After a loss, a home server waits for a gateway's disk that was replaced

- **Status:** open
- **Found by:** an outside test of the operator's tools, by reading
- **Test:** expected to fail: `NeedlessWaitsTest.thoughThatGatewaysDiskWasOnceReplaced`
- **Cost:** none

**How it shows.** A gateway's disk is replaced, and the home server is later restored. It says for 15 minutes that it is catching up.

**Cause.** It counts its gateways by device, and the old disk's device is not revoked. To count by badge was the fault of [vf1](vf1-spare-gateway-levels-an-emptied-home.md): a replacement looks just like a stand-in for a hall that is cut off. Nothing else was tried.
