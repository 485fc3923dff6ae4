# K10. A stuck holder kept the lease, a damaged store kept its unsent messages, a room could be half made, and damage to the log's end could go unnoticed

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `LeaseTest.aHolderWhoseNodeIsStuckHandsTheLeaseOn`, `SalvageTest`, `BackupIT.messagesThatNeverLeftADamagedStoreAreGotOutOfIt`, `RoomsTest.norIsOneWhoseDiskFillsUpAsItIsMade`, `CommitMarkerTest.theWitnessOfACommitIsOnTheDiskBeforeTheCommitIsConfirmed`, `RoomsTest.norIsOneAmongWhoseEventsTheAllowanceEnds`, `BrowserKeyTest.aRoomWhoseMakingIsInterruptedIsNotLeftWithoutItsName`, `aRoomThatTheAllowanceHasNoRoomForIsNotMadeInPart`, `roaming.test.ts`: "a room whose host fails before its name is signed…"
- **Cost:** each commit to SQLite takes two syncs instead of one; a home server whose thread is busy with one thing for 30 s steps down

**How it showed.** The documents admitted all four. None had a reproduction.

**Cause and fix.**

- **The lease** was renewed by a thread of its own, whatever the node did. That thread now gives the lease up once the node has left a question unanswered for 30 s, which is when `/health/live` fails. A holder that works, but that nobody can reach, still keeps it: it cannot tell that from a quiet night.
- **Unsent messages.** A damaged store was refused as a whole. `harbor restore` now takes its folder, reads each page of the file and the log without SQLite (`Salvage`), and hands the node every event that still hashes to its id. Their delivery states are not read. Stores of event format 1 are not damaged, and the older Harbor still sends what they hold.
- **`createRoom`** made one commit for each event. Where the node holds the key, they are now one commit (`Founding`). A browser signs them one by one, since each names the one before. The host now keeps the signed ones in memory, drafts the next on top of them (`RoomSetUp`), and stores all in one commit. The browser too logs all at once, just before it sends the last signature, so what it brings to another host is whole. Either way the allowance is checked for all of them together, before any is stored.
- **The witness** of the last commit was not synced, so after a power cut it could be 30 s behind, and damage to the log in those seconds passed for a torn write. It is now synced before the commit is confirmed. The test asks the kernel how the file is written; no real power cut was tried for it.

**Review.** With two real home servers, a debugger suspended the holder's node thread. The standby served after 30 s, and nothing confirmed was lost. The lease's test fails without its fix. The other fixes were only read.
