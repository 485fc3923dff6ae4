# xc1. An erasure wiped a walk-in from the desk at once, and undoing it did not bring her back

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `DeskTest.aWalkInsLineOutlastsHerErasureForAsLongAsThatCanBeUndone`
- **Cost:** her name and email stay in the desk's ledger for the same day as her texts stay in the store

**How it showed.** A stolen organiser's badge erased a walk-in. Revoking the thief undid that, but the ledger's line was blank already, and it was the only copy of her email.

**Cause.** The desk took "is erased" for "has been erased for good". The node waits a day just so that a thief's orders can be undone.

**Fix.** The desk hides her at once, as before, and blanks the line once the node's eraser no longer has an order for her in its queue.
