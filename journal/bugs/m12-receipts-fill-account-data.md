# M12. Read receipts fill a user's account data, and then blocking fails

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `AccountTest.readMarkersMakeRoomForOneAnotherAndTakeNoneFromSettings`
- **Cost:** a user's account data may be 96 KiB, where it was 32

**How it showed.** A user who read six threads in each of 40 rooms got 413 for further receipts, for blocking and for muting, even after leaving every room.

**Cause.** Receipts shared one limit with settings, and no call deletes them.

**Fix.** Read markers have 64 KiB of their own. Beyond that the rooms that were read longest ago lose theirs. The reproduction passes.

**Review.** The test was seen to fail on the old code, and a reading of the fix found no fault.
