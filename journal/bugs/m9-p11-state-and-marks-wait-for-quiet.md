# M9, P11. After a gap, a busy room's state and marks never reach a stock client

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `StockGapTest.aBusyRoomsStateAndMarksComeInTheSyncAfterTheReading`, and with the real clients `StockClientStoriesIT.losesTheSpamAndLearnsTheNameOfABusyRoomAfterItsNodeWasAway`
- **Cost:** none beyond that of H9

**How it showed.** After a restart, 50 syncs did not bring a room's new name, and 20 did not mark an unsent message, as long as each had a new message.

**Cause.** Both came with the end of the room, which was owed to a sync that had no other news of it.

**Fix.** The sync after the reading always has the whole state, the marks and all that arrived. If the room has news, they are appended and another reading follows. Both reproductions pass.

`StockSyncTest.whatComesLateDuringThatReadingIsNotHiddenInTheEndOfTheRoom` asserted the old wait in its last line. It now asserts the second reading, which puts the late message in its place.

**Review.** The test fails on the old code. After the random faults of `StockFaultsTest` the state was always right. An old mark was not: see [M42](m42-old-mark-stays.md).
