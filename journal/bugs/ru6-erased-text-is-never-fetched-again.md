# RU6. A text that a node had erased was never fetched again

- **Status:** fixed
- **Found by:** an outside test of the rules of rooms
- **Test:** `ErasureTest.aTextThatWasErasedHereIsSoughtOnceItsDeletionIsRejected`
- **Cost:** about 50 bytes on the disk for each stub. A store that has ever had an order is read through once, at its first start

**How it showed.** Two servers held the same twelve events. One showed a text whose deletion had been rejected, and the other said that it was erased.

**Cause.** The node forgot a stub once its order was carried out.

**Fix.** `StubList` keeps them all. They are looked at after each start, and whenever an event is placed that can reject an order. When a text comes back, its order is queued again, in case that counts once more.
