# ap12. A corrected announcement stayed in the room, unmarked

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `UrgentIT.twoCorrectionsLeaveOneBannerAlsoOnTheProjector`
- **Cost:** none

**How it showed.** The wrong instruction read like any other, and the new banner did not say that it was a correction.

**Cause.** Nothing linked the two messages.

**Fix.** The unpinning names the new message. The app marks the old one as replaced, and a member's banner says that it is corrected. Stock clients show both messages as before.
