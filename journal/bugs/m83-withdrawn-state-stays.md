# M83. A topic that a ban had withdrawn stayed in stock clients

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `StockSyncTest.withdrawnStateThatNothingReplacesIsEmptied`
- **Cost:** none measured

**How it showed.** A moderator set a room's first topic, and an organiser who had not seen that banned her. The node had no topic, and matrix-js-sdk still had hers 40 s later.

**Cause.** Matrix can replace state but not remove it, and nothing was sent for a slot that had become empty. A withdrawn join or invitation stayed in the same way.

**Fix.** A stock client's sync then has a state event that says nothing: an empty name or topic, or `leave`. In the tester's script the SDK now has the empty topic, which clients show as none.

**Review.** A tester found that this fix left the slot empty if the event came back before the next reading, since the SDK ignores an event in the timeline that it knows. Such an event is now given as state too: `stateThatComesBackIsGivenAsStateToo`.
