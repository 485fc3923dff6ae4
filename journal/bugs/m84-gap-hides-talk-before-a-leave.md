# M84. After a restart, a bot missed the messages of a room that its user had since left

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `StockSyncTest.aGapHidesNothingThatCameBeforeTheUserLeft`, `soIsWhoeverDeclines`, `FormerMemberTest.anInvitationThatComesToNothingTakesNothingAwayAndShowsNothingNew`, `SdkGapsIT.whoeverDeclinesToComeBackIsShownWhatCameBeforeTheKick`
- **Cost:** after a lost disk, a stock client is also given the rooms that its user has left, whole

**How it showed.** Thirty messages came while a bot was away, its user left the room, and the node restarted. The bot heard 19 of them.

**Cause.** Only joined rooms were caught up by arrival numbers. Any other got just its end.

**Fix.** A room that the user has left since the token, or while it was behind, is caught up in the same way, up to the departure. The tester's script passes.

**Review.** A tester found that a user who was kicked and invited back still missed messages, with no restart. The room now stays behind until the invitation is answered: `whoeverIsPutOutAndInvitedBackIsGivenWhatCameBeforeOnJoining`.

A tester then found that nothing was given if that invitation was declined or taken back, since `RoomView.departure` stopped at an invitation. That also took a private room's history from whoever declined. It now looks past invitations, to the event that ended the last stay. Nothing after that event is shown, and whoever never joined still reads nothing.
