# Migrating a store

**The problem.** A table of weights was added without a new schema number. The check that a file's tables are the expected ones then reported every older
folder as damaged, and advised moving it away, which strands the messages that never left the device. No test noticed, since every test made its store afresh.

**Chosen.** `Schema` keeps the current tables, and `Migrations` a list of steps. All pending steps run in one transaction. On SQLite, the check of the tables runs
before the commit, so a step that disagrees with `Schema` changes nothing. `SavedStoresTest` opens a saved folder of every schema, in SQLite and copied into
PostgreSQL. Since the current schema has one too, changing a table without a step now fails a test.
The folder `1-without-weights` is the saved folder of schema 1 with that table dropped, which gives the layout from before the table was added.

**What follows from the events is computed again.** After the last step, in the same transaction, `DerivedRows` weighs every event, lists its citations and checks its place under the current rules.
It rewrites only the places that differ, and makes an event wait again if it can no longer be placed. Verdicts are never stored. So a change of the rules needs only a step that does nothing, whose
number keeps an older Harbor out. `OldHistoryContract` opens a history written under older rules, in SQLite, in PostgreSQL and on Android, and compares it with a new node that is given the same events.

**Considered, and not tried.**
- Flyway or Liquibase. Both need JDBC, which the store on Android does not use, and the runner is twenty lines.
- Building new stores by replaying the steps. The tables could then be read in no one place, and nothing would check the steps.
- Migrating PostgreSQL on connecting. An upgrade starts the new server as a standby, and it would change the tables beneath the old writer. So the holder of the lease migrates.

**What cannot be migrated.** Events are signed, so a store in an older event format cannot be converted. It is refused as too old, untouched, with a count of its unsent events.
Schemas 1 and 2 hold events of version 1, so the step that added the weights went when the format changed, and their saved folders now test the refusal.

A step that locks the `events` table in PostgreSQL used to block the renewal of the lease: see [N81](bugs/n81-long-migration-loses-its-lease.md).
