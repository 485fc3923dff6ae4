# The client API

## The problem
Matrix's `sync` is a stream that only grows at its end. Harbor's history does not: late events are inserted, a ban
withdraws some, and an overturned ban brings them back. The lab observes real processes through this API alone, so a change that is
skipped in silence would look like a lost message. And a node must stay small enough to run one process for each phone.

## What a sync token is
| Option | Why not, or why |
| --- | --- |
| The order key of the last event given | Misses every late event and every withdrawal |
| A log of changes on disk | A write for each change, which a full disk refuses. After a restore from a backup, old tokens would name other changes |
| **A ring of 8,192 changes in memory; the token is (random id of this run, position)** | Chosen. A token that is too old or of another run is known to be so, and gets `limited` timelines with the whole state |

The first two were ruled out on paper, and not built.

The ring holds ids, not events. What an event says, and its verdict, are read when a client asks. So a response is true at one
instant, and a ban and its overturning between two syncs need no special case.

The user's own membership is compared and not inferred from events. Rooms that nobody has opened report no changes, yet an invitation
can arrive in one, and after a wipe so do the user's own joins. That costs one query for each waiting user after each group of stored events.

## State
A client takes the last state event that it sees for the truth, and here the last to arrive may have lost. Such events go in a
list of their own. After a power event the whole state is sent, because the resolved order can change who is banned, or which topic
wins, with no verdict changing. That is simple and right, and dear in the largest room (see below). Sending only the difference is still to do.

## Wrong guesses
- *The listener hears of all that a client can see.* It did not hear of a revocation that withdraws nothing, though that takes its
  user out of every room. The history now reports revocations. Nor does it hear of the status, so that is compared after each
  turn of the node, while anyone waits.
- *Random damage reaches every check.* In two of three seeds, 2,500 damaged requests never put an overlong text where a message's text goes. A
  sweep now puts each nasty value in each place. Neither has found a 500 or a hang.
- *The random test of following a room covers the feed.* Of three faults planted by hand it caught one (a loser in the timeline). A story caught the second (no whole state
  after a power event). Nothing caught the third (a text that does not return when its redaction is withdrawn), so it got a story of its own.

## JSON without an ObjectMapper
A JVM that reads and writes one small object, five runs each:

| | Jackson classes loaded | CPU seconds |
| --- | --- | --- |
| `ObjectMapper` | 424 | 0.45 to 0.54 |
| Jackson's parser, generator and trees, joined by `Json` | 112 | 0.18 to 0.22 |

## What it costs
One `harbor phone` on SQLite, with a 64 MiB heap, the serial collector, the first compiler only and no class archive; 41 rooms, one with 3,000
members and 5,000 messages. Timed from a Python client on loopback, parsing included, in one run on a busy machine.

| | |
| --- | --- |
| A first sync (1.2 MB, nearly all members). A power event in that room sends as much | 392 ms, then 204 to 234 ms |
| A page of 1,000 messages (374 kB) | 23 to 41 ms |
| A send, median of 200 | 2.5 ms |
| A sync with one message (943 bytes), median of 200 | 1.6 ms |
| CPU in 10 idle seconds, with no long poll and with 100 | 10 ms and 10 ms: one tick of the counter |
| From a send until all 100 have it | 78 ms |
| Anonymous memory (all resident), after the start and after all of this | 47 (67) MiB and 67 (88) MiB |

**A join that got no answer.** One run of the outside check stopped because a node closed a connection instead of answering a join, with no fault under way. That client then reused connections of any age, and a node closes one after 60 idle seconds.
Of 120 connections that were reused within 10 ms of that moment, 4 got just this: they looked open, and were closed with no answer. HTTP/1.1 cannot rule the race out (RFC 9112, 9.5), and the request was never read. That run left no record, so this is the likely cause and not a proved one.
