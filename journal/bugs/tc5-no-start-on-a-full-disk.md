# tc5. A release on a plain Java runtime could not start on a full disk

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `TemporaryFolderIT.sqliteIsUnpackedOnceAndForAllWithNoToolButJava`
- **Cost:** the library is kept only if the rehearsal can start a node on loopback

**How it showed.** The node exited with a trace of SQLite's loader.

**Cause.** `scripts/tune-nodes` unpacked the library with `jar`, which a runtime lacks, so each start had to write it anew.

**Fix.** It keeps the copy that its rehearsal has unpacked.
