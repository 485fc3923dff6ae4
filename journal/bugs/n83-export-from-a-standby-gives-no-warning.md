# N83. An export from a standby's folder did not say that the home server was behind

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `ExportTest.soDoesAStoreThatHasYetToGetItsHistoryBack`
- **Cost:** an export from PostgreSQL always has a warning unless that folder's server is running and in charge

**How it showed.** The database had been replaced by an empty one. An export from the standby's folder wrote 0 of 50 messages, with no warning.

**Cause.** The command read only a file that the server in charge writes in its own folder, and took a missing file for good news.

**Fix.** Where no running node speaks for the folder, the command reads the store's own note of a recovery or a restore. For a shared database it also says that it cannot tell. The tester's script passes.

**Review.** A tester read that `backup` had the same gap. It now gives the warning for a shared database too, which no test covers.
