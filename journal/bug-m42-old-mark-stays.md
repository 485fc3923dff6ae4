# M42. A delivered message stayed marked "only on this device" in a busy room

- **Status:** fixed
- **Test:** `StockGapTest.aMarkComesOffInAGapHoweverMuchOthersHaveSaidSince`, `StockFaultsTest`
- **Cost:** none measured

**How it showed.** In 10 of 100 runs of `StockFaultsTest`, a message was delivered in a gap, and the client kept its mark.

**Cause.** Marks were mended only among a room's last 256 events, and the end of a split brings more than that.

**Fix.** They are mended among the user's own last 256 events in the room.
