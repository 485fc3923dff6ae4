# M93. A repeated timeline set matrix-js-sdk's state back

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `StockSyncTest.whoeverIsBannedIsNotGivenTheirJoinAgainAfterARestart`, `theStateIsGivenOnceMoreAfterATimelineThatMayHaveSetItBack`
- **Cost:** after a catch-up in which one piece of state changed twice, a stock client is given the room's state, without first joins, in one more sync; the SDK can show the older state until then

**How it showed.** After a plain restart, the SDK said that a banned user had joined. After a gateway was restored from a backup, it went back to an older topic, and showed a banned user as a member.

**Cause.** The node repeated a timeline that had an old state event and then its successor. The SDK knew only the successor. It ignored that, and applied the old one.

**Fix.** After a gap, the timeline of a former room has no state events from before the client's token. Where a timeline must be repeated, as after a lost disk, and it changes one piece of state twice, the token notes the room, and the next sync gives its state at once. Leaving the older event out would have kept it from bots. The tester's two scripts pass.
