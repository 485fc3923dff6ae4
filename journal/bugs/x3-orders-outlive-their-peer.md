# X3. A stranger killed a gateway or a phone by asking for events and leaving

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `QueueLimitTest`
- **Cost:** when the queues of all peers together pass a quarter of the heap, those with most waiting must ask again for some of it

**How it showed.** 6 MB of requests from 600 peers ended a gateway with `OutOfMemoryError`, and 2 MB a phone.

**Cause.** `Server.answerLive` set its alarm again for as long as it had orders, and a closed lane never took them. Besides, every bound was for one peer, and
one address can be 2,048 of a gateway's peers.

**Fix.** A peer's orders, parcels, offers and queues are emptied when it leaves. `QueueLimit` adds up their memory over all lanes, and beyond a quarter of the
heap it takes the later half of the orders, and the queues, from those who have most. A unicast lane remembers 16 names and not 1,024, and follows no repair
streams.

A closed lane's ledger is dropped too, since open claims can refer to a thousand such lanes for good: 5 KB is kept of each, and 53 KB was. The reproduction
passes.

**Review.** `FrameFuzzTest` now sends frames full of each kind of item to a whole node with an SQLite store, from crowds that come and go, and bounds the work of each frame and the memory during and after. It finds this bug on the old code, and on today's with either `QueueLimit.enforce` or `release` taken out. With the fix, three seeds found no way round.
The reproduction was run again on `7db9d505`, and the gateway still worked after 9.7 MB from a stranger.
