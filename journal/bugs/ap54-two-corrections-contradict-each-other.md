# ap54. Two corrections of one announcement left two banners

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `UrgentIT.twoCorrectionsLeaveOneBannerAlsoOnTheProjector`
- **Cost:** none

**How it showed.** Two organisers corrected it three seconds apart.

**Cause.** Each correction ended only the announcement from which its form was opened.

**Fix.** The unpinning names the announcement that takes the place. A correction follows those names, and ends the last.

**Across a split** neither correction knows of the other, and both ran. Their two unpinnings have one key, so the later stands. A correction whose own unpinning has lost to another's now ends, on the banner, in pushes and on Android (`NotifierTest.ofTwoCorrectionsThatWereMadeApartTheLaterEndsTheEarlier`, `urgent.test.ts`). It stays in the list of pins.

**Limit.** If the losing correction had itself been corrected before the sides met, its successor runs beside the winner until an organiser ends one.
