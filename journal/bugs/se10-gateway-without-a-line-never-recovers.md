# se10. A gateway with no line of its own never recovered from a lost store

- **Status:** fixed
- **Found by:** an outside test of the servers, on real processes
- **Test:** `LostGatewayTest`
- **Cost:** while it has a loss and no stream, it exchanges logs with each neighbouring gateway: 8 bytes an event at worst, and no ids if their sets are equal

**How it showed.** A gateway got everything back through its neighbour, and went on sending pages away and refusing bans from the venue.

**Cause.** Only a stream of its own could make its loss good.

**Fix.** It reads its neighbours' logs (`NeighbourLogs`). One that is level with an unbroken home server makes the loss good. Any whole one makes it a fit host again, and it then waits for the home server for 15 minutes at most, so a hall can moderate in a long outage.
