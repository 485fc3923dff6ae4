# ud2. A full server could not store a thief's revocation, and erased what he had deleted

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `ErasureWhenFullTest.aFullNodeTakesTheRevocationThatSavesAText`
- **Cost:** one more check of a signature for each new revocation

**How it showed.** A lone home server was full. A thief was revoked within the day of grace, and what he had deleted was erased all the same.

**Cause.** Only the event's end could use the store's reserve.

**Fix.** So can every revocation that is imported, before anything more is erased.

**What stays.** A full node does not fetch one from its neighbours. It gets the text back from them once it has room.
