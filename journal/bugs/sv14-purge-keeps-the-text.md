# sv14. On PostgreSQL, a purge kept erased text if any transaction was open

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `PostgresPurgeTest.aPurgeWaitsForAnOlderReaderWhoseViewStaysWholeAndForNoWriter`
- **Cost:** a purge waits up to 2 s for older transactions, and is repeated if they last

**How it showed.** An erased text was still in the new file of its table, and nothing was logged.

**Cause.** `VACUUM FULL` copies the dead rows that any open transaction might see, and its return was taken for proof.

**Fix.** A purge counts only if each table's `relfrozenxid` has passed the erasure. Otherwise it is logged, and stays owed.
