# M40. After a restart, a stock client in hundreds of rooms could never sync again

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `StockGapTest.aClientInHundredsOfRoomsCatchesUpWithATokenThatFitsInARequest`
- **Cost:** a client catches up in 64 rooms at a time

**How it showed.** A client in 400 rooms had missed two long messages in each. Its third sync got 400, and so would every retry.

**Cause.** The fix of [H9](h9-bot-misses-a-late-message.md) listed each room that was behind in the token, which outgrew the 8 KiB of a request line.

**Fix.** `RoomPositions` lists 64 rooms, and gives the rest one number. Rooms catch up in that order.

**Review.** Two other lists in the token had no bound: [M58](m58-marks-outgrow-a-request.md), which is mended. The test passed without the limit of 64 listed rooms, and now holds the token's length too.
