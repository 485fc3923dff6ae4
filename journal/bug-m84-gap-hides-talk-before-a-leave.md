# M84. After a restart, a bot missed the messages of a room that its user had since left

- **Status:** partly fixed
- **Found by:** a tester of the clients
- **Test:** `StockSyncTest.aGapHidesNothingThatCameBeforeTheUserLeft`; expected to fail: `soIsWhoeverDeclines`
- **Cost:** after a lost disk, a stock client is also given the rooms that its user has left, whole
- **Known issue:** if a bot is away while its user is put out of a room and invited back, and the invitation is then declined or taken back, the bot never hears the messages from before. The node has them.

**How it showed.** Thirty messages came while a bot was away, its user left the room, and the node restarted. The bot heard 19 of them.

**Cause.** Only joined rooms were caught up by arrival numbers. Any other got just its end.

**Fix.** A room that the user has left since the token, or while it was behind, is caught up in the same way, up to the departure. The tester's script passes.

**Review.** A tester found that a user who was kicked and invited back still missed messages, with no restart. The room now stays behind until the invitation is answered: `whoeverIsPutOutAndInvitedBackIsGivenWhatCameBeforeOnJoining`.

**What is left.** A tester found that nothing is given if that invitation is declined or taken back, since `RoomView.departure` stops at an invitation. By the code, that also takes a private room's history from whoever declines. Left to try: look past it.
