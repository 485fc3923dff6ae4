# ap20. One lost answer made the app lose a file

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `FileSendingIT.aFileArrivesWhicheverAnswerIsLostAndWhereverThePageIsReloaded`, `files.test.ts`
- **Cost:** the file of a discarded message stays in the browser for a day, not a minute

**How it showed.** The message arrived, and nothing uploaded its file. A reload then deleted the only copy.

**Cause.** An entry left the outbox by its answer or by its echo in a sync, and only the first told the file of its message.

**Fix.** Both do, and the entry stays until that is on the disk. Any own message that is shown claims its file too, which mends browsers that are stuck already. A refused upload is tried again every 15 s, with a question about the quota first: before, one 500 or a full disk stopped it until a reload.
