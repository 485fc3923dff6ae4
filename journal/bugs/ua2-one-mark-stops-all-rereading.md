# ua2. One unsent message stopped a stock client's re-reading in all its rooms

- **Status:** fixed
- **Found by:** an outside check of a cluster's record under faults
- **Test:** `StockSyncTest.aMarkPutsOffTheReadingOfItsOwnRoomOnly`
- **Cost:** the marked room's reading may come up to 30 s after its mark has gone

**How it showed.** A file could not leave a lone gateway, and a late message came in its room. In another room the order stayed wrong, and a restored message stayed deleted, for the whole outage.

**Cause.** All rooms share one schedule, which was put off if any of them held a mark.

**Fix.** The unmarked rooms are read, and only the marked ones stay in the schedule.
