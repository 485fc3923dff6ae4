# P35. After `harbor restore`, a message that was made on another node was called unsent

- **Status:** fixed
- **Found by:** a developer, while reviewing the fix of P33
- **Test:** `BackupIT.aRestoredMessageThatABrowserHadCarriedToTheNodeIsNotCalledUnsent`, `norIsOneFromTheBackupOfAnotherNode`
- **Cost:** a restore into a node's folder may write a third file, `restored-carried.events`

**How it showed.** In the code, and then with real processes. A browser had [carried a message to a host](p33-carried-message-is-called-unsent.md), whose backup was later restored into a running node. That node told the sender that the message was only on this device, though other nodes may long have had it. So did a node that was given another node's backup.

**Cause.** The command handed over every event that had no receipt as the node's own unsent one. It dropped the note that an event was carried, and did not ask whose backup it was.

**Fix.** Only what the node itself had made gets its delivery state back. The other events without a receipt are taken in as carried ones: the node seeks a second copy, and gives readers no state for them.
