# uc1. An erased file came back, and was served

- **Status:** fixed
- **Found by:** an outside test of the operator's tools (also uc5 and uc12)
- **Test:** `FileErasureTest`, `FileCustodyTest.withDeletionsRestoresAndATightHomeServerEachFileEndsAtHomeOrNowhere`
- **Cost:** a note of about 60 bytes in the store for each erased file. The file of a deleted or withdrawn message can no longer be fetched from another node until the message shows again

**How it showed.** Someone opened an erased file's address at the home server, which fetched it from a gateway that had yet to erase it, and served it for a day. `restore` brought it back too (uc5), even after the event's end (uc12).

**Cause.** A stub names no blob, so the erasure made the node forget why the file was refused. A blob that no message named passed for a fresh upload. Only stock clients' downloads looked at messages at all: searches and backups did not.

**Fix.** `BlobStandings` judges a blob by its messages wherever it comes in or goes out, and a tombstone stands in for the erased ones. An erased blob is not sought, stored or taken from a backup, and after the end all are erased. A holder answers no search for a deleted one, which covers the nodes that only ever had the stub. A backup's file waits for its text if the deletion was undone.

**Not chosen.** Fetching only what a message on the node names needs no tombstone. But it refuses an address that was shared without its message, and every file while a large history is being read.

**What remains.** [A node can lack the tombstone](uc1b-node-without-a-tombstone.md).
