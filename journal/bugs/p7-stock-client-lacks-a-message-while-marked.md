# P7. After a restart, a stock client lacks a message for as long as one of its own is unsent

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `StockGapTest.anUnsentMessageHidesNoLateOneAfterARestart`, and the real clients' test of [H9](h9-bot-misses-a-late-message.md)
- **Cost:** none beyond that of H9

**How it showed.** A client showed the mark "only on this device", and its node restarted with a late message. The message was still missing after 60 s. This failed the audit on two of three seeds.

**Cause.** matrix-js-sdk can never take off a mark that it held through a reading, so the reading waited. The limited timeline that came instead made it drop all before the last event that it knew.

**Fix.** In a room with a mark, what arrived in the gap is appended, in a timeline that is not limited. Only the order waits for the reading. Taking the marks off for the reading was rejected, since the message would look sent meanwhile. The reproduction passes.

**Review.** The test fails on the old code. `StockFaultsTest` checks, after random faults, that no message waits for an unsent one, and none did.
