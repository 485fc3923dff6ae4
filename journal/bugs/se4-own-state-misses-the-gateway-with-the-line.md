# se4. Own state misses the one gateway that has a line

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `AccountReplicationTest.itFindsTheOneGatewayThatHasALine`
- **Cost:** none

**How it showed.** Four gateways shared a network, and only the last had a line. Talk crossed, and blocks did not.

**Cause.** A gateway with no line chose the first two that it heard by multicast, and one with a line chose only the home server.

**Fix.** Those that say that they are online are chosen first. A gateway subscribes there for all its guests, and not only for those with several devices.
