# li4. One deleted message took a gateway beyond its memory, and stopped it for seconds

- **Status:** fixed for memory, and for deleted messages. A person's erasure still stops the node
- **Found by:** an outside test of the limits
- **Test:** `PurgeContract.nothingStaysOfNotesThatGrewAndWereErasedBesideManyEvents`, `SqlitePurgeTest.aDeletedMessageRewritesNoNote`
- **Cost:** none for a message

**How it showed.** Each purge copied the table of notes into a temporary table, which SQLite keeps in memory. A gateway of 2 GiB reached 2,154 MiB, and stood for 4 s.

**Cause.** The purge did not know what had been erased, so it rewrote every table that can hold a text.

**Fix.** `PurgeSchedule` keeps whether a note was among what is erased, and only then are the notes rewritten. After a crash it assumes that one was. The rewrite goes through a table in the store's own file, 64 rows at a time. Each batch frees the pages that the next one takes, so neither the memory nor the file grows.

**What is left.** Erasing a person still rewrites all notes in one transaction on SQLite, and a phone rewrites its events at each purge. Both stop the node for a time that grows with the table. They cannot be cut into commits as on PostgreSQL without room for a second copy, and a full node must still erase.
