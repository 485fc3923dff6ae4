# X15. `venue make` refused the history of a home server on PostgreSQL

- **Status:** fixed
- **Found by:** a comparison of the documents with the code
- **Test:** `PostgresIT.aReplacementGetsItsBansFromItsHistory`
- **Cost:** the command copies that server's events to a temporary store

**How it showed.** The guide said to give it "a server's data folder", and it asked for a gateway's.

**Cause.** The command tries its events out on the history, and a snapshot of PostgreSQL takes no writes.

**Fix.** It copies the snapshot's placed events, page by page, to SQLite.
