# M89. After a reading, matrix-js-sdk did not show a further edit of an edited message

- **Status:** partly fixed
- **Found by:** a tester of the fixes
- **Test:** `StockSyncTest.aSecondEditIsFollowedByAReadingOnlyIfThereWasOneBefore`; expected to fail: `aSecondEditIsFollowedByAReadingAfterAnyLimitedTimeline`
- **Cost:** a stock client that has read any room again also reads a room again when a message there is edited twice, or an edit is deleted; the new text shows up to 30 s late
- **Known issue:** matrix-js-sdk can go on showing an older text when a message is edited a second time, or an edit is deleted, if it has missed some of the room's talk or has started since the first edit. The app is not affected. Start the client afresh.

**How it showed.** A message had been edited, and the node then restarted. The client scrolled back to it, and it was edited again. The SDK still showed the first edit 35 s later.

**Cause.** The SDK applies edits to the first copy of a message that it had, which a reading takes off the screen.

**Fix.** The sync token says whether the client has had a reading. If so, such an edit calls for another, and the new copy takes its text from the bundled edit.

**What is left.** A tester found that an ordinary limited timeline has the same effect as a reading, and is not noted in the token. Also, a client that first saw the message with its last edit bundled shows the original text when that edit is deleted. Left to try: note every limited timeline, and ask for a reading after every deleted edit.
