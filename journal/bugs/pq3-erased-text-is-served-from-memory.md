# pq3. A server gave other nodes a text that it had erased

- **Status:** fixed
- **Found by:** a test of the fix of [uc1b](uc1b-node-without-a-tombstone.md)
- **Test:** `FileErasureTest.aServerGivesNobodyFromMemoryWhatItHasErased`
- **Cost:** none

**How it showed.** In virtual time, a gateway that first dialled after an erasure got the whole message from the home server, and so kept it for another day. It did so only if some other node had caught up there before.

**Cause.** `InDemand` keeps the events that streams have lately fetched in bulk, and assumed that no event changes.

**Fix.** It forgets an event that is erased, or that gets its text back.
