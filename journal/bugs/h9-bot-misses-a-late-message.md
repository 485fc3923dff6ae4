# H9. A bot misses a late message for good across a restart

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `StockGapTest.aBotHearsEveryLateMessageAfterARestartHoweverManyAndHoweverFarBack`, `StockGapTest.aBotHearsWhatReachedANewDiskBeforeItsOwnJoinDid`, and with the real clients `StockClientStoriesIT.isGivenWhatCameLateInARestartThoughItIsFarBackAndAnOwnMessageIsMarked`
- **Cost:** a new store schema with one more column and index, so each commit writes at least one more page. A stock client that was long away is given all that it missed, not just the end, and after a lost disk whole rooms again

**How it showed.** A matrix-nio bot was away while its gateway restarted and a split healed. It heard 41 of 42 messages, although it filled gaps as Matrix says.

**Cause.** The list of changes was kept only in memory. After a restart the node gave the end of each room, and a client looks no further back than the first event that it knows.

**Fix.** The store gives each event an arrival number (`ArrivalOrder`), and a stock client's token carries the latest one (`ArrivalCursor`). After any gap the client is given all that arrived since, a page in each sync.
Each number is a running sum over the events' ids, so a number from a lost or restored disk is not found, and the client is then given its rooms from the start.
The larger commits overran a small quota in `FullDiskTest`, so the database now leaves its log three sixteenths of a quota, where it left two. With a second index, a new Android store no longer fitted into the 200 KiB of `StorageFullTest`, so schema 8 drops that one. The reproduction passes.

**Review.** No late message was missed in the random faults of `StockFaultsTest`. Two other shapes broke the fix, and are mended: [M40](m40-token-outgrows-a-request.md) and [M41](m41-lost-disk-leaves-spam-and-marks.md). The first test above fails on the old code. The second passes there, and guards only a case of the new code.

A later review found two more, which are mended too: [M52](m52-forged-token-reads-every-room.md) and [M53](m53-bot-misses-a-returned-message.md).
