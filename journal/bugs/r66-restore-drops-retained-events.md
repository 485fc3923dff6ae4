# R66. A restore into a node dropped the events of an overdrawn badge that others rely on

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `ImporterTest.aGuestsTalkIsRestoredThoughHerInvitersFloodComesBeforeHerInvitation`
- **Cost:** an import offers each event of an overdrawn badge twice

**How it showed.** A file held a flood, then the flooder's room and invitation, and then his guest's join and talk. After the import the guest's talk was withdrawn, and the file was deleted. `restore` into an existing folder, and from a damaged store, both work by such a file.

**Cause.** A node stores an overdrawn badge's event only once it holds one that retains it. Sync offers an event again, but an import offered each once.

**Fix.** After the first pass, the importer offers the overdrawn badges' events again, each before those that it would retain, so one more pass is enough.
Not tried: a node that knew of the overdraft before the import, and lacks the device's enrolment. By the code, it must still get that enrolment and its events from a neighbour.
