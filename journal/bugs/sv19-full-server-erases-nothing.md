# sv19. A full server erased nothing

- **Status:** partly fixed
- **Found by:** an outside test of the servers
- **Test:** `ErasureWhenFullTest`, `ErasurePropertyTest`, `FullDiskTest`
- **Cost:** each SQLite store keeps a file of filler, 1 MiB larger than its log, so about 17 MiB in a busy one
- **Known issue:** A full node fetches nothing. Until it has room, it misses a deletion that it did not hear as news, and an organiser's that needs talk which it could not store.

**How it showed.** A deleted text and file stayed on a gateway that had reached its `--quota`.

**Cause.** `Replica` ran its duties only while the store took writes, and a file goes only once its message is a stub. For the same reason a deletion that was small enough to be stored by a full node was never queued.

**Fix.** Each time that its probe fails, a full node erases in a small group of its own. That group may pass the quota, and deletes `harbor.db-reserve` to make room. Afterwards the log is emptied, and the reserve is taken back before another program can have it.

A fixed reserve of 1 MiB would not do. The erased text leaves the file only when the log is copied into it, and that can need as much room as the log has. So the reserve grows with the log.

Emptying the log more often showed a fault in backups, by reading: two empty logs passed for the same one, though a purge had changed the file in between. `SnapshotTest` covers it.

**Later deletions.** A full node dropped all that it heard but the end. It now stores the venue's revocations in that small group too, and up to 64 kB of deletions of texts that it holds (`OwedDeletions`).
A deletion is judged only with what it needs, which may be any amount of talk. So no reserve is enough for all. A node that cannot fetch those needs therefore obeys an author's own deletion on its signature alone. Anyone else's is left until there is room.
A node with room does not, or a deletion that can never be placed would blank a message everywhere (`aNodeWithRoomErasesNothingForADeletionThatCanNeverBePlaced`).

**What stays.** The purge's second step, which moves small tables to fresh pages for the sake of one stray copy in a thousand, waits for room if the reserve is too small for them. A store that has never had 5 MiB free has no reserve. Harbor can keep no room on PostgreSQL's disk.
