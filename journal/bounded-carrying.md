# Bounded carrying

**The problem.** A phone kept every event that it had ever heard. On Wi-Fi with multicast that is the whole venue: 1 GB for 2 million events. But a receipt promises that a message survives its author, and nothing recorded which receipts a phone had given.
So this is the one change to sync that can lose messages.

## What may go

| Option | Why, or why not |
| --- | --- |
| The oldest events | A model broke 29 to 39% of receipts under one liar. It also leaves placed events without their needs, which every reader of the graph would have to expect |
| Whole rooms | Simple. But one pledge in the keynote's room would keep all of it |
| A second store for other people's events, with no graph | The cleanest end. But a stranger must know that an event's needs are complete before it gives a receipt, relays serve pages from the graph, and a join would have to move a room between stores |
| **Trace from what must stay, as a garbage collector does** | Chosen. What is left is closed under needs, so it is a store that some order of arrival could have made. The history is simply built anew, as after a failed write, and `room/` gained one method of the store |

The trace reads the whole log, 512 events at a time, once for every 2.5 MB that comes. Counts of references would save that reading, at the price of another index that has to survive crashes.

## The quota

The plan was 100 receipts for a badge, and 10,000 in all. Two things are wrong with that.

- **It bounds nothing.** A receipt covers the event's past. One receipt can pin a badge's whole 16 MB, and through replies most of a busy room.
- **It refuses honest people.** Without a server nothing is ever released, so a talker's 101st message would never leave by a stranger who has plenty of room.

Walking the past of every claim would bound it, but lets seven bytes call for thousands of reads. So pledges are free while the last trace found room, and cost nothing but a note. After that a claim is walked, and the walk ends at the quota, after about 100 reads.

`BoundedCarryingTest` has 50 badges claim 10,000 messages, nine times the phone's space. No receipt is broken, and all 100 honest claims between them are granted.

## Traps

- **SQLite gave no room back.** An evicted row was set to nulls, and the file grew by 317 bytes an event all the same, since an update never merges pages. `VACUUM` would need the whole file in memory. The row is now deleted and inserted empty, and the file grows by under 40 bytes an event.
- **An overdraft is larger than the cache.** A phone would evict a flood as it came, never see it overdraw, and fetch another node's proof of that for ever. So the heaviest growing badge is kept whole.
- **An old store has no pledges.** All of it may be someone's only second copy. It is pledged only at the first eviction, and only by its tips, less what the old receipt events cover. Starting every phone in that way was tried: it saves a commit for each receipt, and left the records of seven scenarios as they were. But a phone then pledges, and seeks receipts for, much that it never gave a receipt for.
- **Word of delivery is not signed.** It may turn cargo into cache, and no more. But it also ended a pledged event's offers, so now repeated questions for a receipt make the nodes on its way fetch the event.
- **Evicted events must not come back.** A horizon was built first: the clock from which whole stores are still compared. But every phone has another, so digests did not match, and one event from the future moved it there. Now a phone that has evicted has no appetite. Its store is over 5,000 events from a server's anyway.
- **Eviction by age would have made every phone of a small venue partial** on its second day. So only partial phones do it. The others hear deletions, and erase.

The property test runs a phone on SQLite through 1,500 posts with claims, forged receipts, citations across rooms, joins, jumps of time, restarts and failed database operations. It checks that all that is owed is there with its past. 150 seeds passed.
Of four faults planted in the code it found three. The fourth, a pledge that outlives its failed commit, took a step that aims a failure at that commit.
It missed that inherited pledges sought no receipts until the next start. Timing a large upgrade showed that:

| 206,000 events, of which 31,000 are in the phone's own rooms | Held | Processor | Longest turn |
| --- | --- | --- | --- |
| The first trace after the upgrade | 206,049 | 2.4 s | 0.47 s |
| After a gateway's receipts | 51,806 | 5.9 s | 0.34 s |
| After 20,000 more, in three evictions | 53,531 | | 0.30 s |

That is one run, on a busy machine. The file went from 80.0 to 80.1 MB.

## Trying to break it

A second reading, not by its author, asked what a node with nothing else would need to show a pledged message. Each of the first five has a test that fails without its mend.

| Found | Mend |
| --- | --- |
| An earlier message of the chain is a stub, and its deletion is evicted. No node takes the stub, so the pledged message waits | A stub needs its order (`Past`) |
| A `KEEP` has a message placed before its link. The link comes, and the receipt covers it, but the row still names none, so it was evicted | The link is looked up again |
| A server signs for such a message without its link, and that ended the link's pledge | A pledge passes to the nearest earlier message that is still cargo |
| An old copy of a store was told by its holding fewer events. After an eviction it holds more | The mark counts evicted events too |
| A room that was no longer followed was evicted, and pulled again | The pull and the subscription drop it |
| `venue revoke` would take its cut from a phone that has evicted, and withdraw the rest for good | It refuses |

Nothing was found by forged or replayed receipts, by a gateway that loses its disk, or by 40 seeds of `EvictionFaultsTest`, which fills the disk and cuts the power between the commits of an eviction.

**Real processes, once.** A carrier on a file system of its own ran `97b06091`, gave receipts, and was upgraded. Eight badges then said 39 MB beside it. It had ten power cuts, five straight after a receipt and two as soon as its count of events fell.
Its disk was filled eight times, and it refused writes in two of those. Five authors were destroyed once their messages had left. A new gateway got all 25 from the carrier. Its store went 23, 35, 36, 38 MB.

**The fuzzer,** 200 seeds each, with patched constants:

| Every phone | Failed | How |
| --- | --- | --- |
| Behaves as one that has evicted, but has the usual space | 3 | No message was missing. In two, some nodes lacked one event that is no message, for a reason not found. One was 2.5% over its idle limit |
| Has room for 30 events | 84 | No receipt was found false, and no node failed. Most only named an event that they had just evicted. 17 were over their idle limit, by up to 12 times. In three, a message got no receipt. In two, the views still differed at the end; one of those was tried with room for 50, and passed |

## A pledge without a commit

As first built, each receipt waited for a commit of its own. That is a second sync for each message, and it changed the record of every simulation.

| Option | Why, or why not |
| --- | --- |
| Pledge in the commit that stores the event | A claim may come later, to another neighbour |
| After a restart, pledge the whole store | Phones restart often, and would seek receipts for all 10 MB |
| After a restart, pledge the cargo | A false word of delivery moves that mark |
| **After a restart, pledge the tail of the log** | Chosen. It costs reading about 1,000 to 7,000 events at a start, and receipts for their tips on a phone that evicts |

Fetching an event after three questions for its receipt changed records too. It now takes six, and a neighbour whose store is not compared.
With both, a phone under its bound sends what it did before: over 300 fuzzed records stayed the same, line for line.

## What is left

- **A receipt still covers the whole past,** though a server has nearly all of it. A stranger in a busy room must fetch much, or else the author waits for a member or a server. A receipt for one event would be far cheaper, and would make the planned quota exact.
- **The bound is not one against an attacker.** A phone keeps the proof of every overdraft, anyone's events in the venue's own room, and any room to which it is invited.
- What was fetched of a room before its user left is never evicted ([KB25](bugs/kb25-phone-keeps-rooms-it-is-out-of.md)).
- Where the undelivered talk is larger than the caches, the air may be slow to fall quiet. [KB8](bugs/kb8-fuzzing-with-eviction.md) traces the fuzzer's failures.
- The log's positions are never used again, so an evicted event still costs about 20 bytes of memory. That is 40 MB for a phone that has overheard all of 2 million.
- A client whose sync token names an evicted event is treated, after the phone's next restart, as after a lost disk: it reads its rooms again.
- After an eviction SQLite may have moved neighbouring rows, and left copies of their texts in a page's unused part.
- The lab's phones still start with the whole set-up, and do not count it. So no scenario evicts, and the tests of `node` carry that alone.
- **It is not one rule.** Claims, offers and recall are still three exchanges, and `custody/` has grown. With a receipt for one event, a claim could be an offer that is answered by a seal, and `Custodian`'s search for the past could go.
