# N71. `backup` and `restore` accepted a damaged store

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `BackupTest.aStoreWithADamagedRowIsNotBackedUp`
- **Cost:** both read every event once more. An earlier backup with such damage is now refused: unzip it, and give `restore` its `store` folder to get the events

**How it showed.** One bit was flipped in an event's links, or in a note of sessions. Both commands reported success, and the restored node stopped when it read that row. The timer would have deleted the last sound backup a day later.

**Cause.** The check read only the ids and bytes of events.

**Fix.** `Store.verify` reads every row of events, own events, notes, weights and citations, with the checks that a node applies. The waiting events are wholly covered by SQLite's check of the indexes.
