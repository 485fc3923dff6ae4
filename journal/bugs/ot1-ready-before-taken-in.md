# ot1. A server that was still taking in its old store said that it had caught up

- **Status:** fixed
- **Found by:** an outside test of the operator's tools, on real processes
- **Test:** `IntakeTest`, `IntakeIT`
- **Cost:** no ban, kick or closing is signed while a store or a backup is being taken in. A server that has lost events waits up to 15 minutes for room to take one in

**How it showed.** A home server read its gateway's short log to the end, and called 4,000 of its 30,063 events whole. A ban then hid five confirmed messages that were still in the old store.

**Cause.** The store was taken in on a thread of its own, of which the node knew nothing.

**Fix.** Each store that is found in the folder, and each restore's files, is [a debt](../debts.md) from before the node serves until it has been read. No loss is paid meanwhile.

**With it, ot15.** A venue's only server said for good that it was catching up after it had taken in its own old store, since only a neighbour could end that. A store whose log ends where `keys/order` says that the lost one did now makes the loss good.
