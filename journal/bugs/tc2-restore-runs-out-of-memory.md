# tc2. `restore` of a large history ran out of memory, and so did the node at each start

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `LargeRestoreIT`
- **Cost:** a file of events is read three times, and a salvage needs room on the disk for its events twice

**How it showed.** With two million events and a heap of 1 GiB the command died. Given more, it left a file that killed the gateway at every start.

**Cause.** Both held all the events in memory.

**Fix.** `Bundle` reads and writes event by event, and the node takes them in as it reads. Only enrolments, orders to erase and overdrawn badges' events are held.

A salvage of a damaged store puts what it finds in a file, and holds only the ids. Its search for stranded messages held a map of every need, and now has a sorted array of hints.
