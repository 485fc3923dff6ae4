# TG1. A desk that is restored from before its first badge issues badges again

- **Status:** open
- **Found by:** an outside test of the fixes
- **Test:** none yet
- **Cost:** none

**How it showed.** With 501 badges before the restore and 501 after, 187 and 462 numbers were issued twice. With 100 on each side, none was.

**Cause.** OP8's fix marks the restored ledger, and such a backup has none.

**To try.** Mark the folder as restored, whether or not it has a ledger.
