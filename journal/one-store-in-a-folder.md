# One store in a data folder

**The problem.** The manual has a store renamed when it is damaged, and for a move to PostgreSQL. No erasure reached it, and on a server it outlasted the event's end ([vc9](bugs/vc9-stores-set-aside-outlast-the-end.md)). A first fix deleted every other database at the end, and so [took last year's](bugs/vg2-the-end-deletes-another-venues-store.md).

## The options

| Option | Verdict |
| --- | --- |
| Tell the operator to delete it | That was the state. It depends on her memory |
| Delete this venue's other stores at the end | Deletions before the end still miss them |
| Erase in every store | Each must be opened, judged and written, and a damaged one cannot be |
| Encrypt the store, and destroy the key | It reaches only the end, and the loss of `keys/` would lose the history |
| **Take it in as a restore does, and delete it** | Chosen. Erasure then has one store to reach. The operator loses `store.old` as a fallback |

## What keeps it from losing anything

| Danger | Guard |
| --- | --- |
| Another venue's store | Every enrolment in it must be of this venue. They are read by `Salvage`, which changes nothing and needs no sound file. With none readable, its `owner` file must name this device |
| The live store under another name | Links are not followed, and files are compared by inode. Even to read it through a second descriptor would drop SQLite's lock |
| Another node's folder inside this one, or a store that another process has open | A folder with `keys/` is skipped, and so is a database whose lock is held |
| Opening a store changes it | A copy is opened, in a scratch folder that the next start deletes |
| The import refuses something | The store goes only after the node has been asked for every id, at a moment when all that it shows is durable |
| A kill while it is deleted | The witness goes first and the database last, so what is left still names its venue, and is taken in again |
| The node runs out of disk or heap, and so can never start | It is left for now unless three times its size is free on the disk, and a third of it on the heap. A child process would be safer for the heap, but would outlive a kill of the node |
| A damaged store brings erased texts back at each start | A note in the live store has its files' sizes and times, so it is read once |
| A script still runs `restore` on that folder | `taken-in.txt` lets the command say that there is nothing to do, and succeed |

It runs on a thread of its own, and hands over through files of its own, so it neither holds up the start nor gets in the way of a `restore`.

## What was tried on real processes

`StoreSetAsideIT` has a whole store, a damaged one, another venue's, another node's folder, a full node and three kills.
A script also killed a home server nine times, ever later after its start, while it took in the only copy of 1,500 messages. The kills fell before the copy, while the files were written, and while they were consumed. All the messages and the account data were there in the end.
Of the three states that a cut deletion could leave, both that keep the database were taken in and deleted. A log alone stayed until the end, after which no file had any of the texts.

## What stays

A copy outside the folder, a copy of a whole node, and a PostgreSQL database that is no longer used are out of reach. A damaged store keeps its texts until the end.
Android keeps its own rule: the stores of earlier badges wait for their owners, and go at the end.
