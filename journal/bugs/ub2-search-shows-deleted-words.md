# ub2. Search showed a deleted text, and an edit's old words, at a host that was behind

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `returning.test.ts`
- **Cost:** none

**How it showed.** After a move to a cut-off gateway, the room read "Message deleted", but a search showed its text. An edit's new words were not found.

**Cause.** The page kept the edits and deletions that it had shown, and search showed the host's results as they came.

**Fix.** The page itself searches the messages that it holds as edited, deleted or withdrawn, as it does a private room, and drops the host's results for those.
