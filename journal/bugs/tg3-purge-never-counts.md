# TG3. On a PostgreSQL whose transactions always overlap, a purge was repeated without end

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `PostgresPurgeTest.aPurgeThatIsTriedAgainIsNotHeldBackByLaterTransactions`
- **Cost:** none

**How it showed.** With overlapping transactions of 5 s in another database, and a short `--erase-after`, the table was rewritten seven times in 50 s. Sends stalled for 2 s each time, though the text was gone.

**Cause.** SV14's fix brought it in. It compared the open transactions with each purge's own start, and not with the erasure.

**Fix.** The first purge after an erasure notes a transaction's id, and each further try need only pass that one.
