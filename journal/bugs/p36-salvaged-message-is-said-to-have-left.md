# P36. After a damaged store was salvaged, a host said "left this device" of a message that no other node had held

- **Status:** fixed
- **Found by:** a tester of the core
- **Test:** `BackupIT.messagesThatNeverLeftADamagedStoreAreGotOutOfIt`, `SalvageTest.theRecordsOfOwnEventsAreNeverSaidToBeWholeIfOneIsLost`
- **Cost:** if the damage has hit the records of own events, the node counts other salvaged events as on their way until it has receipts for them

**How it showed.** With real processes. A browser posted at a gateway that was alone, whose database was then damaged. After `harbor restore store.damaged`, the browser offered its event again, and was told that it had left.

**Cause.** As in [P8](p8-restored-message-loses-its-mark.md): a node takes an event of which it has no record to have come from another node, and the salvage read only the events.

**Fix.** It reads the records too, and hands the events over as it does those of a backup. If a record may be missing, every event without one is taken in as [a carried one](p35-restore-calls-carried-messages-unsent.md).
