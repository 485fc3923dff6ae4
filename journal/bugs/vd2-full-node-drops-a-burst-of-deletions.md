# vd2. A full node dropped most of a burst of deletions

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `ErasureWhenFullTest.aFullNodeHearsOfSixtyDeletionsAtOnce`
- **Cost:** none

**How it showed.** Of 60 texts that a moderator deleted at once, 44 stayed at a full gateway.

**Cause.** It took 16 deletions a second, and each needs the one before it.

**Fix.** It takes 256 a second. A deletion of a text that it lacks still breaks that chain until it has room ([sv19](sv19-full-server-erases-nothing.md)).
