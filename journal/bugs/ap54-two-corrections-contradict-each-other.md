# ap54. Two corrections of one announcement left two banners

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `UrgentIT.twoCorrectionsLeaveOneBannerAlsoOnTheProjector`
- **Cost:** none

**How it showed.** Two organisers corrected it three seconds apart.

**Cause.** Each correction ended only the announcement from which its form was opened.

**Fix.** The unpinning names the announcement that takes the place. A correction follows those names, and ends the last.

**Limit.** Two corrections of which neither had reached the other's page, as across a split, both run until an organiser ends one.
