# M86. matrix-js-sdk showed an older edit if that came from a device with a fast clock

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `StockSyncTest.theLastEditHasTheLatestTimeWhateverItsClockSaid`, `inTheHistoryTheBundledEditOutranksTheOthers`, `editsThatComeTogetherRankAmongThemselves`
- **Cost:** an edit's time can differ from its sender's clock in a stock client's sync, and in the copy that is bundled with its message; an edited message takes one more look-up

**How it showed.** Someone edited a message on a laptop that was a minute fast, and 3 s later on a phone. The node read the second edit, and the SDK the first.

**Cause.** Harbor takes the last edit in its order. Matrix clients take the one with the greatest `origin_server_ts`, which is the sender's own clock.

**Fix.** In a stock client's sync, the times of a message's edits are moved as far as it takes for them to rank as they are ordered. In `messages` each edit keeps its sender's clock, as is promised. There the copy of the deciding edit in the message's `unsigned` has the moved time, and the SDK ignores any edit before that.

**Review.** The first fix left the history alone, and claimed that no fix existed there. A tester showed the way by the bundled copy, and found that the losing edits were not ranked among themselves.
