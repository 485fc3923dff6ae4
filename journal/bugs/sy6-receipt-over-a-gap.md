# sy6. A phone with a window gave a receipt for talk that it lacked

- **Status:** fixed
- **Found by:** an outside test of the core on phones
- **Test:** `OneLossTest`, `ChainGapTest`
- **Cost:** one look into the store's index for each chain of talk that a receipt is asked for, once in a run

**How it showed.** A member opened a room at its newest page, and her app restarted. All 400 of the writer's messages were then marked as having left, although she held about 90. The writer's phone was destroyed, and the room showed at most 22.

**Cause.** A receipt stands for the device's whole earlier talk. `LinkGaps` knew which talk had been placed without its link, but only in memory, for ten minutes and for 256 gaps. A home server had the same fault after a `KEEP`.

**Fix.** `LinkGaps` reads a chain's gaps from the store, and forgets one only when its link has come. A node with a gap gives no plain receipt, and asks for a deposit.
The ten minutes had been there so that an author who has lost the link still gets marks. For her, a server now signs for the event *without its chain*. That counts only once every earlier event that she holds has a receipt too.

**What failed.** The first form marked such an event at once, and only spared the earlier ones. `KeepTest` showed that a later message could then be at the home server before an earlier one, and it took a flag in every receipt and a second way to release a pledge. Letting the receipt wait needs neither.
A note for each gap was weighed too. The stores of earlier releases have gaps and no notes.
