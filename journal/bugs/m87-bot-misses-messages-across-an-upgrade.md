# M87. A bot missed late messages for good across an upgrade from schema 5

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `StockSyncTest.aTokenFromBeforeArrivalNumbersIsGivenAllThatItMayLack`, `OldHistoryContract.itsPlacedEventsGetArrivalNumbers`
- **Cost:** the upgrade from schema 5 rewrites every event's row, and so needs free space for a copy of them; each stock client is then given its rooms whole once, so a bot hears old messages again

**How it showed.** Three late messages reached a host while a bot was away, and the host was upgraded from `6803a93`. The bot was never given them.

**Cause.** It is what [H9](h9-bot-misses-a-late-message.md) left. The migration gave stored events no arrival number, and a token without one was taken to be up to date.

**Fix.** The migration numbers them. An expired token without a number is treated as one from a lost disk. The tester's script passes.
