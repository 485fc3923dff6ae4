# N6. A restarted gateway refused its hosted guests for two minutes, or for as long as the internet came and went

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BoundedWaitTest.aLineThatComesAndGoesDoesNotRenewTheWaitOfARestartedGatewaysGuests`
- **Cost:** none measured

**How it showed.** The internet failed during a gateway's first catch-up after a restart, and its guests got 503 for 120 s. On a line that kept dropping, that never ended.

**Cause.** Each moment alone began a minute's wait anew.

**Fix.** Guests wait for [60 s in all](k6-refusals-without-end.md). The reproduction now gives 60 s, where it allows 75. The wait cannot be dropped: a copy of the whole data folder looks just like a plain restart, and there only catching up keeps a guest's messages in order.

**Review.** The test fails if the guests' wait has no limit. [Random faults](k6-refusals-without-end.md) with a flapping link found no longer wait.
