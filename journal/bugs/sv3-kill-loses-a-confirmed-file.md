# sv3. A kill lost a confirmed file

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `FileCustodyTest.aKillBetweenAMessageAndItsPinLosesNoFile`
- **Cost:** a stock client's send of a file waits for its pin. After each start a server, or a phone that has files, reads its history once in the background, 256 events every 25 ms

**How it showed.** A gateway was killed just after it had confirmed some sends. Their files had no mark, and were deleted a day later.

**Cause.** The pin was a side effect of placing the message, written later by another thread. A blob with no pin passed for cache.

**Fix.** The message is the durable record. `BlobSweeper` reads the history after each start, and pins the blob of each message that was sent there. Nothing that was found at the start is evicted until that pass is over. A pin that cannot be written holds in memory, and no server signs for one that is not on its disk.

**Not enough.** Answering only once the pin is durable, which is done too. Others have seen the message by then, so a kill would still lose a file that the room shows.
