# P33. A message that a browser has carried to another host was called unsent there

- **Status:** fixed
- **Found by:** the independent check of the promises
- **Test:** `CustodyTest.aMessageThatABrowserHasCarriedIsNotSaidToBeOnlyOnItsNewHost`
- **Cost:** none measured

**How it showed.** In the audit, with seed 74004. Eight messages of a guest had reached the home server. Browsers then uploaded what their events need to a gateway on an old disk, which told the same guest for some seconds that those eight had not left.

**Cause.** `Replica.adopt` gives a carried event a delivery state, so that the host seeks a second copy. `RoomView` showed that state to the event's sender, though it is promised only for events made on that node.

**Fix.** The host notes that the event was carried. It still seeks a second copy, but gives readers no state for it, as for any other event that was made elsewhere. The audit does not replay a seed, so that run was not repeated.

**Review.** Its test fails without the fix. Every reader of the delivery state was traced in the code. Timelines and a stock client's marks give none for a carried event, also after a restart, and sync reports only that it has left. A browser that uploads such an event itself is told that it is only on that host, and so keeps its copy. No new run was made.

The first version also took the state from unsent messages that `harbor restore` brings back. `BackupIT.aRestoredMessageThatNeverLeftItsNodeIsStillSaidNotToHave` caught that, and those now have a way in of their own.
