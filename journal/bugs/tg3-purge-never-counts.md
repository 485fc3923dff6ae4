# TG3. On a PostgreSQL whose transactions always overlap, a purge is repeated without end

- **Status:** open
- **Found by:** an outside test of the fixes
- **Test:** none yet
- **Cost:** none

**How it showed.** With overlapping transactions of 5 s in another database, and a short `--erase-after`, the table was rewritten seven times in 50 s. Sends stalled for 2 s each time, though the text was gone.

**Cause.** SV14's fix brought it in. It compares the open transactions with each purge's own start, and not with the erasure. Before that fix the text stayed, which is worse.

**To try.** Keep the erasing transaction's id until a purge has passed it.
