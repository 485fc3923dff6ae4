# ug8. An empty gateway makes a home server that has lost events pass for level

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `CutGuardTest.norDoesAGatewayThatHasNothing`, `norDoesOneHallOfTwoWhileTheOtherHomeServerIsAway`, `norDoesAGatewayThatShowsThatItHasMoreAndGoes`
- **Cost:** after a home server's loss, one gateway that is switched off and not revoked holds up closings, acts on the whole venue and `venue revoke` for 15 minutes

**How it showed.** The only home server was put back to an old copy. The hall with the rest was cut off, and a spare gateway dialled. The server said that it was level.

**Cause.** [W17](w17-old-disk-signs-cuts.md)'s wait ends with the first gateway.

**Fix.** It waits until it has been level with every gateway that it knows of (`AwaitedGateways`). One of several home servers does the same unless it meets another, but serves and is ready after the first gateway, or the rest could not dial it. Its gateways are told, so an office behind it is not level for commands either.

Two more faults of that wait were then reproduced. It ended after 15 minutes though a gateway had just shown that it held more, so it now counts from that moment. And a gateway counted as met after five seconds even while it was sending its backlog. Only a summary says that a neighbour is a server, and none is sent then, so no server seemed to be ahead. A gateway is now also known by its badge, and is not met before its summary.

It does not wait for a gateway of which it has lost all trace ([vf1](vf1-spare-gateway-levels-an-emptied-home.md)).

**Why the wait still ends.** A gateway that is cut off cannot be told from one that was packed away, and a venue must be able to revoke a badge again.
