# N20. A slow host that was told the time after a restart put its rooms ahead by its whole error

- **Status:** partly fixed
- **Test:** `RoamingOrderTest.aSlowGatewayThatIsToldTheTimeAfterARestartDoesNotAddItToARoomsLead`; expected to fail: `aSlowClockThatIsSetRightWhileTheNodeIsOffPutsNoRoomAhead`
- **Cost:** a node looks through its list of rooms each time that its venue time is put forward
- **Known issue:** If a node has run with a slow clock, and that clock is set right while the node is off, it orders its next messages ahead by the old error. Someone with a stock client who then moves to a host that is cut off from it can have two messages reversed. Set a gateway's clock before its first start.

**How it showed.** In the review of [P4's fix](bug-p4-order-across-hosts.md). A gateway whose clock was 1,000 hours slow heard a message, restarted, and then reached the home server. Its guests' next messages were ordered 1,000 hours ahead, and so after whatever they said later at another host. A gateway with no battery for its clock would do this.

**Cause.** A room's lead over the venue time made up for the slow clock. It was saved, and was added again to the corrected time.

**Fix.** When the venue time is put forward, each room that has a lead runs on as it was, and its lead is saved anew.

**Review.** A clock that is set right while the node is off still shows the bug, since a start cannot tell that from a long stop. Left to try: keep with each lead whether the venue time was confirmed, and drop an unconfirmed lead once the home server agrees with the wall clock. By reading, the old lead also comes back if the commit of the correction fails.
