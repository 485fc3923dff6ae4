# N81. A large PostgreSQL store could not be upgraded from schema 5

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `SavedStoresTest.inPostgresALongMigrationKeepsItsLease`
- **Cost:** none measured

**How it showed.** With 100,000 messages or more, the only home server took the lease, lost it after 3 s, and began again, without end.

**Cause.** The migration locks the table of events. The renewal of the lease also asked for that table's size, waited for the lock, and timed out. That aborted the migration.

**Fix.** The size is asked for only once the migration is over. In the tester's script, 150,000 messages are then upgraded in one term, in 33 s on a busy machine.
