# M42. A delivered message stayed marked "only on this device" in a busy room

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `StockGapTest.aMarkComesOffInAGapHoweverMuchOthersHaveSaidSince`, `StockFaultsTest`
- **Cost:** none measured

**How it showed.** In 10 of 100 runs of `StockFaultsTest`, a message was delivered in a gap, and the client kept its mark.

**Cause.** Marks were mended only among a room's last 256 events, and the end of a split brings more than that.

**Fix.** They are mended among the user's own last 256 events in the room, and [since K23](k23-marks-beyond-256-events.md) among all.

`FloodedRoomTest.whenTooManyVerdictsChangeToTellOfEachTheSyncIsLimited` asserted a limited sync of a stock client, whose unsent message had no mark only because of this bug. A client that holds a mark must not be made to read again ([P7](p7-stock-client-lacks-a-message-while-marked.md)). The test now runs with a mark and without one. It asserts the limited sync of a client with the extensions and of a stock client without a mark, and that the history, the stock client and a bot each end with exactly the ids that the ban keeps.

**Review.** The test fails if old marks are left alone. Marks in 500 rooms came off after a gap too, but [made the token too long](m58-marks-outgrow-a-request.md), which is mended.
