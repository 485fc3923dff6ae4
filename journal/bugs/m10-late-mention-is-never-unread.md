# M10. A late mention is never unread, and reading a late message makes old ones unread

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `NotificationsTest.aLateMentionIsUnreadUntilAReceiptIsMadeAfterIt`
- **Cost:** a receipt has one more field, `chat.harbor.arrival`

**How it showed.** After a split, a stock client had no highlight for a mention that nobody had seen. Its receipt for that message then made later ones count again.

**Cause.** `UnreadCounter` compared order keys alone, and a receipt could move back.

**Fix.** A receipt notes the store's latest arrival, and covers only what had arrived by then. It never moves back. The counts are also made anew when a room is reset, which they missed. Both reproductions pass.

**Review.** The test was seen to fail on the old code, and a reading of the fix found no fault.
