# M86. matrix-js-sdk shows an older edit if that came from a device with a fast clock

- **Status:** partly fixed
- **Found by:** a tester of the clients
- **Test:** `StockSyncTest.theLastEditHasTheLatestTimeWhateverItsClockSaid`; expected to fail: `theLastEditHasTheLatestTimeInTheHistoryToo`
- **Cost:** in a stock client's sync, an edit's time can differ from its sender's clock
- **Known issue:** if someone edits a message twice, and the first edit came from a device or gateway whose clock was fast by more than the time between them, matrix-js-sdk shows the first when it scrolls back to it. The app is not affected. Edit the message once more, after that much time.

**How it showed.** Someone edited a message on a laptop that was a minute fast, and 3 s later on a phone. The node read the second edit, and the SDK the first.

**Cause.** Harbor takes the last edit in its order. Matrix clients take the one with the greatest `origin_server_ts`, which is the sender's own clock.

**Fix.** In a stock client's sync, an edit's time is moved as far as it takes for the deciding edit to have the latest. That mends a client that follows the room.

One that reads both edits from `messages` still ranks them by their clocks. Every reader gets the same answer there, and the promise that each event shows its sender's clock is checked on it, for edits too. With the earlier edit's clock the greater, both promises cannot hold.
