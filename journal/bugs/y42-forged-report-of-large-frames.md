# Y42. Six forged beacons turned a hall from multicast to unicast for five minutes

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `NeighbourhoodTest.forgedReportsOfLargeFramesAreForgottenWithinTwoMinutes`
- **Cost:** a network that really drops large multicast is tried again every minute, not every five; large frames are then lost, and repaired later, until one more report has come, which takes 10 s at most

**How it showed.** Ten phones heard six beacons that each reported a large frame, and still had unicast peers two minutes later. They stayed one group, and were back on multicast within eleven minutes.

**Cause.** The fix to [N15](n15-large-multicast-is-lost.md) believes any beacon, and held its suspicion for five minutes, because it took six more reports to get it back.

**Fix.** The suspicion ends a minute after the last report, and for four minutes more a single report renews it. The ten phones are back on multicast within two minutes.
A stranger who goes on sending keeps the hall on unicast. That costs air and stops nothing, and it cannot be told from a real phone behind a tunnel that drops large frames.

**Review.** The test fails without the fix. No other attack was tried.
