# Cheaper passes over the store

**The problem.** Two passes read every row on a server's node thread, and [took a fifth of it](where-the-time-goes.md#what-stands-in-the-way) in the first minutes, which is when a crowd arrives.
One looks for the messages that name a file, at 10,000 rows a second. The other checks each row for damage, once in four minutes, for good.
In a profile, SQLite's share of either was about a third. The rest went on decoding the event, hashing it twice, and encoding its row and its entry again.

## The search for files

| Option | |
| --- | --- |
| Let the check of the rows feed it | A small store would then take four minutes over what takes it a second |
| Note how far it has come, and what it found | A second record to keep right through erasures and restores, and no help at the first start |
| Let SQL look for the file's marker | It is one byte at no fixed place, and a fifth of all signatures have it too |
| **A mark in the event's entry, which a start reads anyway** | Built. The index lists those events, and the pass reads no other |

An entry is not written again when its text is erased or filled in, since that must work on a full disk. So the mark says only that the event *may* name a file: a message that came as a stub has it, and so has one whose file was erased.
`verify` therefore accepts an entry with or without the mark, which also lets it read a store of schema 11. The migration to schema 12 writes all summaries again, and so sets the marks.

**Cost.** The mark of a deleted message stays. It tells whoever has the disk that the message had a file or came as a stub, and nothing of the file.
The search also found a damaged row by the way. That is now left to the check of the rows, and to whatever reads the row first.

## The check of the rows

| Option | |
| --- | --- |
| A second connection, on another thread | A second way into each of three databases, for the same work on another core |
| Copy the rows, and decode them on another thread | The node's thread would do about what it does now, and another core the rest |
| **Compare the stored columns with their checksum, and the id with the summary's** | Built, as `EventRows.isAsWritten` |

That finds a changed row, a lost one, and a sound row in the wrong place or of another store. A block that fails it, or has a vacant row or no summary, gets the whole check, which alone decides.
A round no longer finds a row that was already wrong when its checksum was made. Reading the row does, and so does a backup, which still decodes every row.

## What each gains

An idle gateway with 300,000 messages, for its first minute. The three builds ran side by side, once, on a busy machine of eight cores.

| | The node thread's processor time | By itself, for each row |
| --- | --- | --- |
| Before | 4.01 s | |
| With the marks | 1.76 s | 7 µs less, once after each start |
| And with the quick check | 1.45 s | 3 to 4 µs less, every four minutes |

For two million events that comes to 15 s of the first 200 s, and to 3% of the thread for good. Those two figures are multiplied up, and were not measured.

**The limit** for the search is to read only the files' messages, and it is reached. That for the check is SQLite's own 2.5 µs a row, most of it in ten calls through JNI. With two million events that is 2% of the thread.

`StorePassesTest` has the cases.
