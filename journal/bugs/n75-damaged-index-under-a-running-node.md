# N75. A flipped bit in an index silently hid messages from a running node

- **Status:** fixed, since [the store has no index on disk](../indexes-in-memory.md). What follows is the earlier, partial fix
- **Found by:** a tester of the operator's tools
- **Test:** `DamagedIndexContract`, on the desktop and on Android, `DamagedIndexTest.aNodeThatIsAwakeFindsItUnaskedAndStops` and `whatHasArrivedIsNeverServedWithAGap`. `anEventThatIsHeldIsNeverSaidToBeMissing` now passes
- **Cost:** 8 bytes of memory for each event of a room whose history has been read, and one pass over an index at its first page (15 ms for 20,000 events); 8 more bytes and two more passes if its arrivals are read; a check of 200 rows, at most once a second (about 1 ms on a desktop; not measured on a phone)

**How it showed.** One bit was flipped in the count of entries of an index's page, on the disk of a running gateway. It then gave 498 of a room's 500 messages, and said nothing until its next start.

**Cause.** Rows have checksums, but SQLite's pages have none, and the indexes were checked only at a start.

**Fix.** Two checks, and either stops the node.

- `PageCheck` counts every page of a room's history against the times of the room's events, which come from another index. No such page is served with a gap. It checks the list of what has arrived in a room since a token likewise.
- `Scrubber` looks up every row in every index, 200 rows a step, round and round. A phone takes a step a second, and never wakes for it. A server spreads a round over four minutes at most (`ScrubSchedule`).

**What is left.** The other reads have no second index to be compared with. A lookup by id that finds nothing is the usual case for a new event, and only a scan of the table, or a copy of each index in memory, could prove it right. Checksums on pages would cover them all, but they need a file layer in C beneath SQLite (`cksumvfs`), which sqlite-jdbc does not include and Android's SQLite cannot take.

**The pace on servers.** In a made-up store of two million events and as many citations (905 MB, in the system's cache), a round is 20,005 steps, and took 35 s of one core, in one run: 1.7 ms a step.
At a step a second that round took five and a half hours. In four minutes it takes 15% of the node's thread, and in proportion less in a smaller store. No step holds the thread for long, and 16 at most are taken together.

A set of all ids in memory would make lookups by id exact, for 16 bytes an event, but not the reads through the other indexes. Checking on a second connection would spare the node's thread, but the store is locked for one connection, so that a full disk cannot refuse its log's index.
