# sv8. A home server on PostgreSQL skipped its catch-up

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `AssemblyTest.aHomeServerOnASharedDatabaseWaitsForTheOthersToo`
- **Cost:** a standby of one of several home servers serves a round trip later, or 9.5 s later if the others are down

**How it showed.** After a restart it was ready at once, and gave its old history for 5 s.

**Cause.** An unbroken lease was taken for a current store. It says only that PostgreSQL has not restarted.

**Fix.** The special case is gone.
