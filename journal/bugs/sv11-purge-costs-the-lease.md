# sv11. A purge cost the lease, again and again

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `PostgresPurgeTest.theLeaseOutlastsALockOnTheEvents`
- **Cost:** one more statement with each renewal

**How it showed.** With a `VACUUM FULL` of 5 s, the lease was lost nine times in a minute.

**Cause.** The renewal also measured the table of events, and so waited for the purge's lock.

**Fix.** The size is measured apart, and not at all while the table is locked.

**What remains.** A purge of over 30 s still passes for a stuck node.
