# M92. After a restart of its node, matrix-js-sdk missed the bans and topics of the gap

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `StockSyncTest.stateThatAClientMayHaveJustReadIsGivenAsStateToo`
- **Cost:** just after a reading or a gap, a stock client is given each change of state twice in one sync, in `state` and in `timeline`

**How it showed.** A gateway restarted while a topic was changed, one user banned and another demoted. The program scrolled back when told to read the room again, and that request was answered before its next sync. The SDK kept the old state for good.

**Cause.** A state event in the timeline was left out of `state`. The SDK does not apply an event that it has scrolled back to, and ignores it when it then comes in a timeline.

**Fix.** In the sync that follows a reading, and in the catch-up after a gap, the event stays in `state` too. That had been done only for events that came back after a withdrawal. The tester's script passes.

**Review.** The first fix did that in every sync. A tester found that matrix-js-sdk then saw an accepted invitation twice, so that a bot greeted twice: `withNoGapAChangeOfStateIsGivenOnce`. After a gap a bot may still hear a change twice, as it may a message.
Another tester found that the narrower rule missed a gap that also brings a withdrawn message back: `soItIsIfTheGapAlsoBringsAMessageBack`.
