# ot18. A start deleted the operator's copy of the store, or passed it over in silence

- **Status:** fixed
- **Found by:** an outside test of the operator's tools, and a review of the design
- **Test:** `StoreSetAsideIT`
- **Cost:** a copy that the operator leaves in `data/` keeps erased texts until she deletes it or the event ends. The status page says so

**How it showed.** `cp -r data/store data/store.before-upgrade` was deleted by the very start that made the live store unreadable to the earlier release. A copy that root had made was never named, and kept its texts after the event's end.

**Cause.** The deletion was there so that erasure had only one store to reach. The search dropped every folder that it could not enter, and opened each store for writing just to test its lock.

**Fix.** A start takes a copy in and leaves its files alone. Only a store that was moved row by row is deleted. The log and the status page name each copy, and each folder that the node may not read. The lock is tested with a shared lock, so a copy that can only be read is taken in too.

**Not tested.** The folder that cannot be entered has no test in the suite, which runs as root.
