# vc9. Stores that were set aside kept their texts after the event's end

- **Status:** fixed inside the data folder
- **Found by:** an outside test of the operator's tools
- **Test:** `MessageNoticesTest.theEndOfTheEventLeavesNoTextInANoticeOrInAnEarlierBadgesStore`, `StoreSetAsideIT`
- **Cost:** what an earlier badge had never sent is deleted unseen. A renamed store is no fallback any more

**How it showed.** After `venue end`, a phone whose badge had been replaced still had the old badge's store. So had a server the store that was renamed for a move to PostgreSQL, or because it was damaged.

**Cause.** A node emptied only the store that it ran on. A phone also deleted its damaged ones, but only if the app lived on for a moment.

**Fix.** A phone deletes this venue's other stores whenever it opens an emptied one. A node that is run by the `harbor` command [keeps one store in its folder](../one-store-in-a-folder.md).

**What failed.** A server deleted each other database in a folder of `data/`. That was undone, since [it took other venues' stores too](vg2-the-end-deletes-another-venues-store.md).

**What stays.** A damaged store is reached by no erasure before the end. A machine that is standing by empties nothing, and no node knows of a copy elsewhere or of an earlier PostgreSQL database. The guide says to delete those.
