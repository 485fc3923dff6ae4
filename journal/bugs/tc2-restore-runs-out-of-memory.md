# tc2. `restore` of a large history ran out of memory, and so did the node at each start

- **Status:** partly fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `LargeRestoreIT`, of which `itsStoreCanBeSalvaged` is expected to fail
- **Cost:** a file of events is read three times

**How it showed.** With two million events and a heap of 1 GiB the command died. Given more, it left a file that killed the gateway at every start.

**Cause.** Both held all the events in memory.

**Fix.** `Bundle` reads and writes event by event, and the node takes them in as it reads. Only enrolments, orders to erase and overdrawn badges' events are held.

**What is open.** A salvage of a damaged store still holds all that it finds, so that command needs more memory than the store has bytes. It changes nothing if it dies.
