# TG1. A desk that was restored from before its first badge issued numbers again

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `BackupTest.soIsADeskThatHadIssuedNothingYet`
- **Cost:** a gateway that was ever restored issues no badges if it is later made a desk

**How it showed.** With 501 badges before the restore and 501 after, 187 and 462 numbers were issued twice.

**Cause.** OP8's fix marked the restored ledger, and such a backup has none.

**Fix.** Every restored folder is marked. A backup cannot tell whether its node became a desk later.
