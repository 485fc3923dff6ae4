# M89. After a reading, matrix-js-sdk did not show a further edit of an edited message

- **Status:** fixed
- **Found by:** a tester of the fixes
- **Test:** `StockSyncTest.aFurtherEditIsBundledOnceMoreAndNeedsNoReading`, and with the SDK `SdkGapsIT` and `SdkRacesIT`
- **Cost:** one more sync after a further edit, or the deletion of one

**How it showed.** A message had been edited, and the node then restarted. The client scrolled back to it, and it was edited again. The SDK still showed the first edit 35 s later.

**Cause.** The SDK applies edits to the first copy of a message that it had, which a reading takes off the screen.

**Fix.** The sync token says whether the client has had a reading. If so, such an edit calls for another, and the new copy takes its text from the bundled edit.

**Review.** A tester found that an ordinary limited timeline has the same effect as a reading, so the token now notes that too. Also, a client that first saw the message with its last edit bundled showed the original text when that edit was deleted. A reading now follows every edit that is deleted or withdrawn. Sparing it for a message's only edit was tried and undone, since with `threadSupport` the SDK then kept the deleted text (`soIsAMessagesOnlyEdit`). More readings give [M88](m88-sdk-keeps-a-deleted-reaction.md) more occasions.

**Replaced.** Those readings made the SDK lose its newest messages in a race. The node now [bundles the edit once more](../stock-clients.md#a-reading-only-where-the-order-needs-one), and causes no reading.
