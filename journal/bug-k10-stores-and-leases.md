# K10. A stuck holder kept the lease, a damaged store kept its unsent messages, a room could be half made, and damage to the log's end could go unnoticed

- **Status:** partly fixed
- **Test:** `LeaseTest.aHolderWhoseNodeIsStuckHandsTheLeaseOn`, `SalvageTest`, `BackupIT.messagesThatNeverLeftADamagedStoreAreGotOutOfIt`, `RoomsTest.norIsOneWhoseDiskFillsUpAsItIsMade`, `WitnessTest.theWitnessOfACommitIsOnTheDiskBeforeTheCommitIsConfirmed`; expected to fail: `BrowserKeyTest.aRoomWhoseMakingIsInterruptedIsNotLeftWithoutItsName`
- **Cost:** each commit to SQLite takes two syncs instead of one; a home server whose thread is busy with one thing for 30 s steps down
- **Known issue:** If a browser with its own key loses its host while it makes a room, the room can be left without its name and topic. Its maker can set them afterwards, or leave it.

**How it showed.** The documents admitted all four. None had a reproduction.

**Cause and fix.**

- **The lease** was renewed by a thread of its own, whatever the node did. That thread now gives the lease up once the node has left a question unanswered for 30 s, which is when `/health/live` fails. A holder that works, but that nobody can reach, still keeps it: it cannot tell that from a quiet night.
- **Unsent messages.** A damaged store was refused as a whole. `harbor restore` now takes its folder, reads each page of the file and the log without SQLite (`Salvage`), and hands the node every event that still hashes to its id. Their delivery states are not read. Stores of event format 1 are not damaged, and the older Harbor still sends what they hold.
- **`createRoom`** made one commit for each event. Where the node holds the key, they are now one commit (`Founding`). The end of a badge's allowance can still fall among them.
- **The witness** of the last commit was not synced, so after a power cut it could be 30 s behind, and damage to the log in those seconds passed for a torn write. It is now synced before the commit is confirmed. The test asks the kernel how the file is written; no real power cut was tried for it.

**Left to try.** A browser signs a room's events one by one, since each names the one before. The host could keep the signed ones in memory, draft the next on top of them, and store all at the end.

**Review.** The code was read for a way round the fix, and none was seen. No attack was run.
