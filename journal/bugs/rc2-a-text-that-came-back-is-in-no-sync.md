# rc2. Syncs kept a text as it was before its erasure or its return

- **Status:** fixed
- **Found by:** an outside test that checked a record of clients' requests
- **Test:** `EventJsonCacheTest`
- **Cost:** none

**How it showed.** A stolen badge deleted a message, and the home server erased it. The badge was revoked, and a gateway brought the text back. A reading had it, and every sync said that it was erased.

**Cause.** The key of `EventJsonCache` did not say whether an event was a stub. `ReadCache` did not hear of erasures either.

**Fix.** The key says that of the event, its edits and its deletion. `ReadCache` forgets its entries when a text goes or returns.

**What is left.** The earlier copy is given to nobody, but stays in memory until that cache is next full.
