# N20. A slow host that was told the time after a restart put its rooms ahead by its whole error

- **Status:** fixed
- **Test:** `RoamingOrderTest.aSlowGatewayThatIsToldTheTimeAfterARestartDoesNotAddItToARoomsLead`
- **Cost:** a node looks through its list of rooms each time that its venue time is put forward

**How it showed.** In the review of [P4's fix](bug-p4-order-across-hosts.md). A gateway whose clock was 1,000 hours slow heard a message, restarted, and then reached the home server. Its guests' next messages were ordered 1,000 hours ahead, and so after whatever they said later at another host. A gateway with no battery for its clock would do this.

**Cause.** A room's lead over the venue time made up for the slow clock. It was saved, and was added again to the corrected time.

**Fix.** When the venue time is put forward, each room that has a lead runs on as it was, and its lead is saved anew.
