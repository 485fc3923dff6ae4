# M92. After a restart of its node, matrix-js-sdk missed the bans and topics of the gap

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `StockSyncTest.stateThatAClientMayHaveJustReadIsGivenAsStateToo`
- **Cost:** after its first sync, a stock client is given each change of state twice in one sync, in `state` and in `timeline`

**How it showed.** A gateway restarted while a topic was changed, one user banned and another demoted. The program scrolled back when told to read the room again, and that request was answered before its next sync. The SDK kept the old state for good.

**Cause.** A state event in the timeline was left out of `state`. The SDK does not apply an event that it has scrolled back to, and ignores it when it then comes in a timeline.

**Fix.** For a stock client that has a token, the event stays in `state` too. That had been done only for events that came back after a withdrawal. The tester's script passes.
