# M42. A delivered message stayed marked "only on this device" in a busy room

- **Status:** fixed
- **Test:** `StockGapTest.aMarkComesOffInAGapHoweverMuchOthersHaveSaidSince`, `StockFaultsTest`
- **Cost:** none measured

**How it showed.** In 10 of 100 runs of `StockFaultsTest`, a message was delivered in a gap, and the client kept its mark.

**Cause.** Marks were mended only among a room's last 256 events, and the end of a split brings more than that.

**Fix.** They are mended among the user's own last 256 events in the room.

`FloodedRoomTest.whenTooManyVerdictsChangeToTellOfEachTheSyncIsLimited` asserted a limited sync of a stock client, whose unsent message had no mark only because of this bug. A client that holds a mark must not be made to read again ([P7](bug-p7-stock-client-lacks-a-message-while-marked.md)). The test now asserts the limited sync of a client with the extensions, and that the stock client ends with exactly the room's history.
In review the change was found justified. It no longer shows that a stock client without a mark is made to read again there, which `StockGapTest.aVenueBanTakesSpamOutOfASmallRoomOnABusyNode` covers for another reset.
