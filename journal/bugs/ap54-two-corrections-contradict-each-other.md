# ap54. Two corrections of one announcement left two banners

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `UrgentIT.twoCorrectionsLeaveOneBannerAlsoOnTheProjector`
- **Cost:** none

**How it showed.** Two organisers corrected it three seconds apart.

**Cause.** Each correction ended only the announcement from which its form was opened.

**Fix.** The unpinning names the announcement that takes the place. A correction follows those names, and ends the last.

**Across a split** neither correction knows of the other, and both ran. Each correction is now followed back, by the unpinning that names it, to the announcement that it came from. Of those that come from one announcement, the latest ends the others, on the banner, in pushes and on Android (`NotifierTest`, `urgent.test.ts`). They stay in the list of pins.

**What failed.** The first rule ended only a correction whose own unpinning had lost to another's. If that one had itself been corrected before the sides met, its successor ran beside the winner (`aCorrectionEndsWhatBecameOfItsRival`, `theLatestCorrectionStandsThoughItCorrectsOneThatHasLost`).

**Replaced.** That search for rivals ended an alarm that two organisers corrected at once, and let an ended one come back. An announcement is now [one register](../urgent-register.md), with no limit on its corrections.
