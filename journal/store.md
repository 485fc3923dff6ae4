# The store

**The problem.** A confirmed message must survive a kill and a full disk, damage must never become a wrong answer, and
an event must cost about the same on the third day as in the first hour.

## What was built

`SqlStore` speaks to a small `Database`, in SQL that SQLite 3.18 (Android 8) and PostgreSQL share: no upserts, no
row ids. It caches no rows, so a rollback cannot leave it stale. `MemoryStore` is the simulator's disk, and one contract
(`StoreContract`) runs against both. It also runs on [PostgreSQL](standby.md). For Android's
SQLite, see [android-store.md](android-store.md).

| Choice | Why |
| --- | --- |
| WAL, `synchronous=FULL`, a commit for a group | One sync for a group. `strace` showed one `fsync` of the log before each confirmation |
| Exclusive locking | A second node gets `IN_USE`. The log's index is in memory, so the store opens on a full disk |
| A new file is built aside, then linked into place | SQLite takes an empty file for a new database. Now an empty file is always damage |
| A checkpoint on opening | A killed writer can leave a commit that is readable but not synced. We must not vouch for it before it is |
| Rows in order of arrival; two indexes with scattered keys | A scattered key costs about a page write for each event |
| The id's index also holds the clock | A start lists 200,000 events from it in 0.1 s |
| The quota is `max_page_count`, less a share for the log | It fails by the same path as a full disk |

## Numbers

`./harbor bench rooms`, in a 64 MiB heap, on ext4 on a virtual disk where a commit of one event takes about 0.3 ms. Other work
shared the machine, hence the ranges. Medians of 9 rounds, the two sides taking turns; 100 events a sync unless stated.

| | Measured | Limit |
| --- | --- | --- |
| 2,000 events, decoded, checked, judged and stored / their signatures alone | **1.45** (1.39 to 1.65) | 3 |
| the same with a sync for every 30; 10; 1 | 1.56; 1.80; 4.24 | |
| 500 concurrent joins and posts into 2,500 members / in a line | **1.04** (0.77 to 1.57) | 1.5 |
| the same with half the posts before their join | 1.07 (0.66 to 1.32) | 1.5 |
| an event with 200,000 stored / with 2,000, in a room of 100 | **1.16** (0.96 to 1.51) | 1.5 |
| the same, but the large node hears 3,000 people in 40 rooms | 1.53 (0.98 to 1.70) | |
| the mean envelope of 193,000 chat messages | **111.2** bytes | 120 |

200,000 events take 88 MB, and the log about 16 MB more. A sync for each event misses the 3×, and on a disk that syncs more
slowly so would larger groups: a node must commit in groups. The 40-room row is what a gateway sees. It changes the traffic as
well as the store's size, so it has no limit; it lies at about 1.5, on either side from run to run.

Options for the two rows on growth (11 rounds each, two runs at once; the ranges overlap):

| Page, cache, log | One room | 40 rooms |
| --- | --- | --- |
| 4 KiB, 2 MiB, 4 MiB | 1.32 (1.23 in another run) | 1.67 (1.52) |
| 4 KiB, 8 MiB, 4 MiB | 1.33 | 1.53 |
| 2 KiB, 2 MiB, 4 MiB | 1.19 | 1.50 |
| **4 KiB, 2 MiB, 16 MiB** | 1.16 | 1.39 |

The longer log did best, and costs next to no memory.

## Damage

The first version ran `quick_check` on opening and verified each event that it read. It was changed to `integrity_check`, since a
damaged index hides rows and no read can tell. A test that flips 1,000 random bits still got a wrong timeline. The first
response, checksums on notes and own events and a comparison of the schema's text, closed other gaps but not that one.
Indexes named a room by its hint, and queries also filtered on the full id, which was in no index: a flip there made the row
vanish before its checksum was read. Now SQL filters only on indexed columns. A sweep that flipped one bit in each of a small
store's 90,112 bytes then gave 18,742 `DAMAGED`, 3 `TOO_NEW` (the version's own bytes) and no wrong answer.

The price is the start. With 200,000 events, opening the store and its rooms takes 0.8 to 1.2 s; with `quick_check` it took 0.11 s.

SQLite takes a damaged frame in its log for the log's end, and silently drops the later commits. `WriteAheadLog` now reads the log first. A bad frame
alone is no proof, and nor is a good one after it: a power cut keeps any sectors of the last commit. But a frame whose checksum continues a later
*commit* was written after that commit's sync, so the bad frame was once whole.

That left the last commit: one flipped bit after a kill, and a confirmed message was gone without a word. Nothing in the log can tell that from a torn
write, so the proof must lie elsewhere. Now each commit carries a number, which goes to a witness file after the sync and before the confirmation.

| Option | |
| --- | --- |
| A witness that is synced | Closes the gap after a power cut too, but doubles the syncs. [Built later](bugs/k10-stores-and-leases.md) |
| An empty commit after each real one | The same second sync, and it goes with a log that is cut short. Not built |
| A witness of the log's salt and length | No extra page. But a log that another tool had properly emptied would look lost. Not built |
| The number in a row | Only SQLite can read it, and closing the store then deletes the damaged log. Not built |
| **The number in the first page's header, and a witness that is not synced** | It can be behind but never ahead, so a power cut raises no false alarm |

1,000 commits made 1,031 syncs, before and after. A commit of five events wrote 19.9 pages and not 19.6, since a growing file writes its first page
anyway; at worst it is one page more. The median commit took 0.37 to 0.59 ms against 0.34 to 0.52 (five runs each, in turns, on a busy machine):
slower in four pairs of five, by a tenth in the middle one. The table of numbers above is from before.

A clean stop deletes the witness, so an old file may replace a stopped store. `Snapshot` copies the witness first, so a copy's is never ahead.

## Known limits

- Power cuts with the witness were only simulated.
- The kill test cannot lose unsynced writes, as a power cut would. For that we rely on SQLite and on the syncs seen above.
- SQLite reports only `ENOSPC` as full, and the driver hides other error numbers. Under `ulimit -f` a write was refused as `FAILED`. So any failed
  write now counts as `FULL`, even on a broken disk; a failed sync or read is `FAILED`. `EDQUOT` takes the same path in SQLite, but was not tried.
- Making a store needs hard links, which FAT lacks.
- The driver unpacks its library into the temporary folder at every start, and a killed process leaves it there.
