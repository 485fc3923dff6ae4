# ap51. The projector hid an urgent announcement

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `UrgentIT.twoCorrectionsLeaveOneBannerAlsoOnTheProjector`
- **Cost:** none

**How it showed.** The hall's screen went on showing questions.

**Cause.** That view is a dialog over the whole page, banners included.

**Fix.** It draws the banners too, in its own large type.
