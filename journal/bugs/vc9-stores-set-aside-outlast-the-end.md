# vc9. Stores that were set aside kept their texts after the event's end

- **Status:** partly fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `MessageNoticesTest.theEndOfTheEventLeavesNoTextInANoticeOrInAnEarlierBadgesStore`; expected to fail: `StoreSetAsideIT`
- **Cost:** what an earlier badge had never sent is deleted unseen

**How it showed.** After `venue end`, a phone whose badge had been replaced still had the old badge's store. So had a server the store that was renamed for a move to PostgreSQL, or because it was damaged.

**Cause.** A node emptied only the store that it ran on. A phone also deleted its damaged ones, but only if the app lived on for a moment.

**Fix.** A phone deletes this venue's other stores whenever it opens an emptied one.

**What failed.** A server deleted each other database in a folder of `data/`. That was undone, since [it took other venues' stores too](vg2-the-end-deletes-another-venues-store.md).

**What stays.** A server's renamed stores outlast the end. A machine that is standing by empties nothing, and no node knows of a copy elsewhere or of an earlier PostgreSQL database. The guide says to delete those.
