# Serving a room's past, and its members first

**The problem.** [Half of a gateway's thread](where-the-time-goes.md#what-stands-in-the-way) fed phones their rooms' past, and a new phone had a large room's members only at the end ([KC49](bugs/kc49-members-come-last.md)).

## The method

One gateway and two empty phones ran as real processes, over UDP on loopback. Other work kept the machine of 8 cores more than full, so the figures are counts and a thread's processor time. **The whole venue was not run, so what this does to the p99 of talk is not measured.**

| Store | Made by | The room that the phones join |
| --- | --- | --- |
| Talk | `bench venue fill --messages 300000`, with 8 rooms | 114,000 events by 1,120 members |
| Crowd | A script | 18,000 joins of the first day, and then 150,000 messages by 2,700 of those people |

The Flight Recorder samples only one native thread at a time, and so showed too little of SQLite and of deflate. The profiles are async-profiler's.

## Where the thread's time goes

With the store of talk, in microseconds for each event served. Each column is one profiled run.

| | Before | After | What changed |
| --- | --- | --- | --- |
| Pages that widen the window: reading and judging | 19.5 | 19.5 | |
| The namesakes of those pages' authors | 3.1 | under 1 | A name that has not changed is not worked out again |
| Reading the events that are asked for | 12.9 | 10.0 | Read 64 at a time |
| Deflating | 7.1 | 4.3 | Level 5 in place of 9, for 0.6% more bytes |
| Sorting the orders for each parcel | 3.1 | 1.0 | Each order is looked up once |
| Reading the room's hints, once after a start | 3.8 | 3.2 | |
| Listings, sending, commits and scrubbing | 20.9 | 18.5 | |
| **All** | **70** | **57** | |

**The column "After" is not the product.** The reading of 64 at a time and the sorting are 5 of those 13 µs, and are in [a patch](serving-the-past.patch) that has not been run through the lab's gates.

**Without the patch, the total showed no gain beyond the noise.** Run in turn on a busier machine, the old code took 86, 88 and 88 µs, and the product 91, 95 and 81. In the last pair, which was profiled, deflate fell from 8.5% of the thread to 5.6%, and the pages' namesakes from 4.7% to 1.5%. So the product gains about 6% by the profile.

**Wrong at first:** we expected the reads by hint and deflate to be nearly all. With two phones the pages are more than both. With forty they are not, since a server's ration for answers allows about four such pages a second.

**The limit** is about 3 µs: a row's bytes from SQLite, and a copy into a frame. We are about twenty times above it. That limit is an estimate.

## Old talk had the whole ration

Two phones were enough to spend that ration: half of their pages had to wait for it. Every other question then queued behind them, such as a newest page or the repair of a lost message. By our count that is 9 s with 37 phones, which may be why "a few messages take up to a minute".
The questions for old talk now go last (`OldTalkLast`). In `ServingThePastTest`, a newest page behind fifty of them is answered within a second, where it waited for all fifty, at about four a second.

| Option | |
| --- | --- |
| A second ration for old talk | A flood could take twice as much of the thread. Not built |
| Old talk queues like any other once it has waited for 10 s | With a hall's phones it always has. Not built |
| **Old talk goes last, but first if none was answered for 2 s** | Built. At first it then only queued like the others, and stayed at the back where it had been put |

## Members first

| Option | |
| --- | --- |
| Sweep from both ends | Joins are spread over three days. Not built |
| A topic of the room's acts, compared like any other | It would list nothing twice, but needs a second index for each room, and a third topic that relays can route. Not built |
| **A kind of page, of 512 acts** | Built. The acts are in memory, and a page already brings enrolments and names |

With the store of the crowd:

| When a phone has all 18,000 members | Before | After |
| --- | --- | --- |
| Events that it holds | 186,009, which is all | 38,839 and 38,829, of which 36,000 are joins and enrolments |
| Its thread's processor time since its start | 59 s | 15 s |

The whole room takes 31 MB, and the members about 7. On a link of 13 Mbit/s, the phone had them after 24 s.
In an earlier run on that link it stood still for 24 s, until the run ended, 168 members short. The script had just begun to read the whole list of members every second, over the same link. Without that it did not stand still, but the cause is not proved.

The new order is confined to a server on a network and 10,000 missing events, which the simulated crowds are not expected to reach.

A server names a room only once it has read its hints, at 256 in 20 ms. So the first phone after a start waited 13 s for the room of 168,000, and its question lapses after 12. Beyond 32,768 events it now reads 1,024 at a time, and the wait was about 6 s.

## Deflate

Parcels of 170 events, through zlib. Each cell has the share of the bytes that is left, and the microseconds for an event.

| Level | The talk of `fill` | English prose |
| --- | --- | --- |
| 9 | 71.0%, 6.7 | 81.6%, 5.8 |
| 5 | 71.4%, 4.2 | |
| 4 | 72.0%, 3.6 | 81.9%, 3.5 |
| 1 | 74.2%, 2.7 | 83.1%, 3.2 |

Not to deflate would cost a hall's Wi-Fi 23 to 41% more. Only a server of 100,000 events uses level 5, since any other change of a parcel draws every simulated gate anew.

## What stands in the way

1. **The phone's thread** takes about 350 µs for an event, six times the gateway's. That alone makes 18,000 members 13 s.
2. **Each page that widens a window reads 3,500 rows for its 512 messages:** 2,048 to count the later talk, and a link, a join and an enrolment for each author. Phones' pages start at different places, so they cannot share them. They could if pages ended at marked events, but a shared page would have to be dropped with every late event and verdict.
3. **An event is decoded and hashed to be sent.** Blocks that are packed once and sent to many would avoid that, and the deflating. But phones ask by hint for just what each lacks, and an erasure would have to reach the blocks. Not built.
4. **Rooms' hints are read one room after another,** 12,800 a second. A gateway that takes over a hall's phones may need minutes for their rooms, which could be the cause of KC50. Not traced.
