# N80. A home server whose PostgreSQL disk was full said that it had room, and a revocation by it withdrew honest messages

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `PostgresStoreTest.aNoteThatFitsIsNotTakenForRoomForEvents`
- **Cost:** while its database is full, a home server tries to make and drop a small table once a second

**How it showed.** Every send got 507, while the status said that there was room. `venue revoke --history` therefore trusted that server, and 30 messages that it had not been able to store were withdrawn for good.

**Cause.** The probe for room wrote a note. PostgreSQL compressed it, and it fitted into a page that the table of notes had already, while the table of events could not grow.

**Fix.** On PostgreSQL the probe also makes a table, which always takes new blocks of the disk. The tester's script passes.
