# vg2. The event's end deleted another venue's store

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `StoreSetAsideIT.anotherVenuesStoreAndAnotherNodesFolderAreLeftAloneEvenAtTheEnd`
- **Cost:** none

**How it showed.** With the first fix of [vc9](vc9-stores-set-aside-outlast-the-end.md), `venue end` also deleted last year's store, which had been renamed within `data/`. It missed a store that lay two folders down (vg1).

**Cause.** It never asked whose store it was.

**Fix.** That part was undone, since lost data is worse than a copy that the guide says to delete. A node [now deletes](../one-store-in-a-folder.md) only a store whose enrolments are all of its venue.
