# X14. `restore` into an existing folder took no files

- **Status:** fixed
- **Found by:** an outside comparison of the documents with the code
- **Test:** `FileServingIT.backupsWorkWhileFilesAreHandedOverAndBringThemToARunningNode`, `FileCustodyTest.aRunningNodeTakesTheFilesOfABackup`
- **Cost:** a server looks for that folder every 5 s, and a phone every minute

**How it showed.** A node that was started afresh got its events back from its backup, and none of its files.

**Cause.** Only events were handed over.

**Fix.** `restore` puts the files into `files/restored`, from which the node checks, pins and offers them. A running node has its list of blobs in memory, so it would not have seen files that were copied in beside them.
