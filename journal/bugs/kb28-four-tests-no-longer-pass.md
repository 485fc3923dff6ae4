# KB28. Backfill starves under jitter and does not yield to talk, and walkers split a concourse

- **Status:** open
- **Found by:** a review of the tests that had been marked as expected to fail
- **Test:** expected to fail: `RateControllerTest.aDelayJustAboveTheAimDoesNotStarveBackfill`, `RateControllerTest.norDoesSuchJitter`, `RateControllerTest.whatNobodyWaitsForYieldsToWhatSomebodyDoes`, `CrowdTest.soItDoesWhereOnlyLongLinksCrossTheConcourse`
- **Cost:** none so far
- **Known issue:** Old messages can come slowly on a link with much jitter, and can take air from new talk on a full one. Walkers can split a concourse's connections for about 3 s. Nothing is lost.

**How it showed.** The four tests passed at `97b06091`.

**Cause.** Backfill aims at the same queue as talk. A lower aim would make it yield, and would starve it under a smaller delay still. [The journal of neighbours](../bluetooth-neighbours.md) has the concourse.

No fix was tried.

**Since [the rate has gone](../no-rate-for-bluetooth.md).** The three tests of `RateControllerTest` went with it. Backfill no longer starves on a connection that loses nothing, and still does not yield to the talk of other connections there.
