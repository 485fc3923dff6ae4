# N121. `export` and `backup` gave no warning while a restore waited to be taken in

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `ExportTest.soDoesOneThatHasYetToTakeInARestore`
- **Cost:** None

**How it showed.** By reading the code. `harbor restore` into a node's folder leaves the events in a file, which the node takes in when it runs. An export or a backup before that lacked them, and did not say so.

**Cause.** They went only by what the node had last said of itself.

**Fix.** A folder with such a file counts as behind (`LagFile.read`). So both commands warn, and `venue revoke --history` refuses it.
