# N74. A node that found damage rewrote its database and deleted its log

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `DamagedFileContract.damageThatIsFoundAfterAKillChangesNoFile`, on the desktop and on Android
- **Cost:** after a kill, the checkpoint delays the first write and not the start

**How it showed.** A phone was killed, and one bit of its database was flipped. It reported the damage at its next start, but `harbor.db` had been rewritten, and the log and the witness were gone.

**Cause.** A start synced the log by a checkpoint, before any row was read. And SQLite makes a checkpoint and deletes the log whenever a database is closed.

**Fix.** A start only syncs the log, and the checkpoint waits for the first write. A store that has met damage is closed without a checkpoint: sqlite-jdbc's is interrupted, and Android's is closed behind a read-only connection. What a node has written before it comes upon a damaged row is of course in the files, and SQLite still removes a log that holds nothing.
