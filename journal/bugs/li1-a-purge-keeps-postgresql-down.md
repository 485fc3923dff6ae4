# li1. On PostgreSQL, one deleted message could keep the home server down for good

- **Status:** fixed
- **Found by:** an outside test of the limits
- **Test:** `PostgresPurgeTest.theNodeCommitsBetweenTheStepsAndACrashAtAnyStepLosesNothing`, `aPurgeWaitsForAnOlderReaderWhoseViewStaysWholeAndForNoWriter`
- **Cost:** while a table is copied, each write to it is made twice. The table is a new one afterwards: its grants are carried over, but a publication or an index that an operator added by name is not

**How it showed.** An erasure ran `VACUUM FULL` on the node's thread. After 30 s the server called itself stuck and gave up its lease, which ended the vacuum. It then took the lease again, and began the purge again at once.

**Cause.** One step of the node's thread grew with the whole store, and a purge that did not end left no progress behind.

**The options.**

| Option | Why not |
| --- | --- |
| Note the next purge's time before beginning | The loop ends, but a purge of over 30 s never does, so the text stays |
| Keep the lease during a purge | The server stands for 25 s or more each day |
| `VACUUM FULL` on another connection | It holds an exclusive lock, so the node's commits wait just as long |
| A plain `VACUUM` | It frees the row's room, and leaves its bytes there |

**Fix.** `TableRewrite` does what pg_repack does, in steps between the node's commits. A trigger repeats each write in a new table, batches of about 25 ms copy the rest, and the new table then takes the old one's name. All steps run on the writer's own connection, so no two writers can deadlock. A deleted message no longer rewrites `notes` at all.

The swap waits for every reader whose snapshot is older than the last batch, since that reader would find rows missing. A dump is such a reader. A transaction that only has an id no longer holds a purge back, as it did under `VACUUM FULL`, since no dead row is copied.

**A wrong guess.** The first test took `BEGIN; SELECT txid_current()` for a transaction with no snapshot. The driver keeps its portal open, and that has one.
