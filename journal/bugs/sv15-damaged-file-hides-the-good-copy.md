# sv15. A damaged file on one server hid the good copy

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `FileCustodyTest.aDamagedCopyHidesNoGoodOneAndIsReplaced`
- **Cost:** a blob is hashed when a neighbour begins to fetch it, once in 10 s at most

**How it showed.** One bit flipped on the home server's disk, and a guest in another hall got 504 for good.

**Cause.** A node checked a blob only for its own clients. It answered searches for the damaged one, and passed none on.

**Fix.** `BlobChecker` also checks a blob when a neighbour asks for its first block, and before the node signs for it. A damaged copy goes with its pins, and their messages count as missing, so it is fetched and pinned again.

**Not chosen.** Keeping the pins meanwhile. The mark would be false, and a browser that still has the file would not upload it again.
