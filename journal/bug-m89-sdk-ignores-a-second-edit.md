# M89. After a reading, matrix-js-sdk did not show a further edit of an edited message

- **Status:** fixed
- **Found by:** a tester of the fixes
- **Test:** `StockSyncTest.aSecondEditIsFollowedByAReadingOnlyIfThereWasOneBefore`
- **Cost:** a stock client that has read any room again also reads a room again when a message there is edited twice, or an edit is deleted; the new text shows up to 30 s late

**How it showed.** A message had been edited, and the node then restarted. The client scrolled back to it, and it was edited again. The SDK still showed the first edit 35 s later.

**Cause.** The SDK applies edits to the first copy of a message that it had, which a reading takes off the screen.

**Fix.** The sync token says whether the client has had a reading. If so, such an edit calls for another, and the new copy takes its text from the bundled edit.
