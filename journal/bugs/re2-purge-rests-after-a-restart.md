# RE2. After a restart, deleted text stayed far beyond `--erase-after`

- **Status:** fixed
- **Found by:** an outside test's record of a cluster under faults
- **Test:** `NodeStartTest`
- **Cost:** none

**How it showed.** 97 of 2,432 deleted texts were on disks five minutes later, with a setting of 20 s.

**Cause.** A node made its first commit before it read what it had been told, so that commit ran with the usual day. A purge then rested for up to a day. By the same fault, a node with a longer setting would have erased early at each start.

**Fix.** The first turn is a turn like any other.
