# K23. A stock client's marks were wrong beyond its user's last 256 events

- **Status:** fixed
- **Found by:** a review of the faults that the documents admitted
- **Test:** `StockGapTest.everyMarkComesOffInAGapHoweverMuchItsAuthorHasSaidSince`, `StockGapTest.aNewLoginIsGivenTheMarkOfEveryMessageThatHasNotLeft`
- **Cost:** after a gap, a client that may hold a mark in a room where its user has over 256 events takes one more sync for each 1,000 events there, and gets a redaction for each of the user's messages

**How it showed.** A user wrote 300 messages on a node that was alone, and they were delivered in a gap. The oldest 44 stayed marked "only on this device" for good. A new login before the delivery got no mark for those 44, so they seemed to have left.

**Cause.** [M42](m42-old-mark-stays.md) mended marks among the user's last 256 events, to bound the work of one sync.

**Fix.** Older ones are mended by the search that already goes through a room, a page in each sync. The room counts as marked until that has ended, and is not read again before, since matrix-js-sdk could then no longer take a mark off.

**Review.** Both tests fail if the search mends no marks. The change was read, and no new run was made.
