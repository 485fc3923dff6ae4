# ap27. A second device at another gateway counts everything as unread

- **Status:** **open**
- **Found by:** an outside test of the app
- **Test:** `openBugs.test.ts`, expected to fail
- **Cost:** none

**How it showed.** She had read everything on her phone. Her laptop showed hundreds unread, and old mentions.

**Cause.** What was read is kept at the hosts that a device has used, and never crosses the mesh.

**Considered.** Taking all that is older than a new device for read. That would hide mentions which she has never seen. A true fix carries the marks between hosts, which the protocol cannot do yet. Neither was built.
