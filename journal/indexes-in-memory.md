# Tables as logs, and indexes in memory

**The problem.** With 30,000 people and two million events, a home server took 2,000 sends a second and 34 s to start, and on PostgreSQL it took under 1,000 sends.
A damaged index could also hide an event from a running node ([N75](bugs/n75-damaged-index-under-a-running-node.md)).
All four had one cause, the fifteen SQL indexes. A key in random order costs a page for each row, each search is a round trip to PostgreSQL, and only a check of the whole file shows that an index is complete.

## The options

| Option | Verdict |
| --- | --- |
| A log file of our own, with SQLite fed behind it | A rough trial took 2,980 sends a second, and 5,090 with cheaper checks. The indexes are still written and still need their check, and salvage, backups and the witness would need a second form. Not built |
| Sorted runs in blobs, as an LSM tree | Its start and its memory need not grow with the history. It needs merges, filters and a cache. Not built, and the next step beyond ten million events |
| Checksums on SQLite's pages | They need a layer in C, which Android cannot take |
| **Tables without indexes, as in Bitcask** | Built. One mechanism serves phones, servers and PostgreSQL |

Rows have positions without gaps, and a checksum that covers the position. So a row that is not found is known to be lost, and a search that finds nothing never reaches the disk.
Each block of 128 rows has a **summary**, with about 70 bytes for each event, from which a start builds the indexes. Writes gather in memory and go out in batches.
`PageCheck`, `Scrubber` and the tables of weights, citations and waits are gone.

Signatures are checked by `PooledNotary`, which is told a group's events before the node's thread stores the first. That thread takes checks itself instead of waiting.
The simulator's notary ignores the hint, so its runs do not change.

## What each change gains

`./harbor bench ingest`: 30,000 people, 11,001 rooms, two million events, 256 sends at once, straight to the node's thread. **Single runs on 32 cores at a load of 25 to 45.**
"Before" is `14395cc0`, which has the store of `97b06091` and today's rules.

| | Browsers' sends a second | The first third of the run | Signed by the server | Written for each | Start | File |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1,997 | 1,737 | 745 | 292 kB | 34.1 s | 1,015 MB |
| Logs, the pool, and keys for every badge | 8,534 | 5,618 | 1,098 | 1.25 kB | 8.6 s | 771 MB |
| + lists sorted when first read, and marks on followed talk | 10,873 | 8,047 | 4,326 | 1.27 kB | 5.9 s | 787 MB |

The last row's start also has the servers' new collector. The tables and the pool were not timed apart. The bytes and the start are the tables' alone, and one thread cannot check more than 11,000 signatures a second.
The bytes are the kernel's `write_bytes`, which is four times an earlier count of 74 kB for the old store. Reading summaries without copies, and sizing sync's set of hints at once, then gave starts of 5.5 to 7.1 s in place of 7.7 to 8.3 s, both under a profiler and at differing loads.

On eight cores of a quiet machine, with 300,000 events, old and new in turn:

| | Before | After |
| --- | --- | --- |
| Browsers' sends a second | 2,404; 1,649; 1,551 | 6,720; 9,766; 6,831 |
| The first 10,000, with cold keys and closed rooms | 1,736; 1,832; 1,417 | 3,712; 4,242; 3,785 |
| Signed by the server | 1,271; 883; 834 | 2,764; 3,805; 2,490 |
| Written for each, by a browser and by the server | 162 and 176 kB | 0.8 and 2.7 kB |
| Start | 4.2; 5.8; 4.9 s | 2.0; 2.0; 2.2 s |

With two million events, six runs of three starts there had medians of 3.57, 3.58, 5.86, 3.56, 3.62 and 5.26 s. The worst start took 7.4 s. Two runs of six thus miss the limit of 5 s, for no known reason.
The first sync is that of the server's own user, who is in no room.

On PostgreSQL 15 over loopback, with 80,000 events, on the busy machine, browsers' sends went from 598, 1,441 and 856 a second to 3,892, 4,704 and 6,415. The server's own went from 258, 643 and 290 to 1,936, 1,905 and 2,240.

**Beside the roofline.** Seven cores could check 77,000 signatures a second, and SQLite takes 120,000 bare rows. Sends are at about a tenth of that: what is left is the one thread that judges, places and answers.
A start must read 150 MB of summaries, twice since sync lists the ids again, which the disk's cache gives in a fifth of a second. The rest is the JVM's first second, parsing, and the collector.

## What went wrong on the way

- Sends that the server signs hardly gained at first. The signature was not the cost: each draft read all that its device had said in the room, to find loose ends. Each row now names the talk that it follows, and only the rest is read.
- The first index kept a list for each sender, and filled it at the start. Two million appends to 30,000 arrays took 4 s, nearly all in cache misses. A start now appends only by room.
- A missing summary was at first recomputed in silence. The answers were right, but the test that a round of checks finds every lost entry failed, so their number is now stored.
- A vacant row was known by a null blob, and Android reads a text as one. Every note then failed its checksum there.

## What it costs

- About 40 bytes of memory for each event. The checks that it replaces took up to 24.
- A start still grows with the history, by about 2 s for each million events.
- After a rollback, a table that was written is loaded again. On a disk that is really full, each refused group thus holds a node with two million events for 2 s or more, by estimate, besides opening its rooms again as before.
- The migration rewrites every row in one transaction, so it needs free space of about the store's size. It was not timed on a large store.
- A store of over 32 MiB is no longer checked as a whole at a start. Damage that nobody reads is reported later.

## A new gateway

With the new store it still took only 2,200 events a second (1,500 before), and was mostly idle.

| Change, each added to the last | Events a second, with two million at the home server |
| --- | --- |
| None, once the pull had replaced the tour | The empty gateway's listing had the home server compare two million names, some of them pairwise, for 35 s |
| A listing is not compared with over 65,536 | About 3,900 |
| Names come in pages of 2,000, asked for as soon as there is room | Up to 21,000, and then 2,300 from the 250,000th on |
| No offers to one who is paging | The same. The guess that offers alone filled its list of wants was wrong |
| Old events' references are not followed meanwhile | 8,000 on average up to the 930,000th, where the run was ended. Both nodes shared four cores of a machine at a load of 100 |

Each reference led to one more a round trip later, so 5,000 chains, walking backwards, took all the room for wants.

On eight quiet cores, shared by both nodes, the first 30 s gave 10,799, 9,023 and 9,066 events a second, against 1,966, 1,930 and 2,053 before the pull and the pages. **The limit of 10,000 is missed in two runs of three.**
Those seconds include the first comparison and 30,000 enrolments. No run went on to the end of two million.

**Still open:** sync's `HeldSet` is a sorted array, so an event with an old clock, as every enrolment has, moves all two million entries.
