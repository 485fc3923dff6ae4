# N20. A slow host whose clock was corrected put its rooms ahead by its whole error

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `RoamingOrderTest.aSlowGatewayThatIsToldTheTimeAfterARestartDoesNotAddItToARoomsLead`, `aSlowClockThatIsSetRightWhileTheNodeIsOffPutsNoRoomAhead`, `theOldLeadDoesNotComeBackIfTheStoreMissesTheCorrection`, `aCorrectionIsNotAddedToAClockThatWasSetRightDuringAReboot`
- **Cost:** `keys/order` is synced once a minute while a node's clock is corrected, or has a lead that nobody has confirmed

**How it showed.** In the review of [P4's fix](p4-order-across-hosts.md). A gateway whose clock was 1,000 hours slow heard a message. Then the home server told it the time, or its clock was set right while it was off. Its guests' next messages were ordered 1,000 hours ahead, and so after whatever they said later at another host. A gateway with no battery for its clock would do this.

**Cause.** A room's lead over the venue time made up for the slow clock. It was saved, and was added again to the corrected time. The venue time's own correction was likewise added to a clock that no longer needed it.

**Fix.**

- When the venue time is put forward, every lead shrinks by as much. The leads are kept beside the keys with the correction, and the store has only a copy, so a failed commit or an old store brings none back (`RoomLeads`). Leads from a confirmed time stay, if the correction only mends what a reboot did.
- A restart of the process is timed by the machine's steady clock (`Clock.steadyEpoch`), so a change of the wall clock in between is an ordinary jump.
- Nothing times a reboot. There the node drops an unconfirmed lead, and a correction of over ten minutes, if the wall clock has leapt by at least as much. If it was told that its clock is slow, it takes the whole leap off a longer lead. It also drops a correction by which the time would go back.

The last rule is a choice between two cases that look the same, until someone can be asked: see [where P4 has no fix](p4-order-across-hosts.md). It takes the earlier time, since the next event mends a late clock, while an early one moves everybody's.

**Review.** A clock that is set right just after the reboot, and not during it, was not believed: [N51](n51-clock-set-right-after-a-reboot.md).
