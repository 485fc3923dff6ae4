# Y42. Six forged beacons turn a hall from multicast to unicast for five minutes

- **Status:** open
- **Test:** `NeighbourhoodTest.forgedReportsOfLargeFramesAreForgottenWithinTwoMinutes`
- **Cost:** none measured
- **Known issue:** A stranger on the Wi-Fi can make a hall use unicast, which takes more air, until five minutes after the last forged packet. The phones stay joined.

**How it showed.** Ten phones heard six beacons that each reported a large frame, and still had unicast peers two minutes later. They stayed one group, and were back on multicast within eleven minutes.

**Cause.** The fix to [N15](bug-n15-large-multicast-is-lost.md) believes any beacon. Only a frame as large as the one reported clears the suspicion early, and a forger can report a size that no frame has.

**Fix.** None was tried. A node under that suspicion could now and then multicast one frame of the greatest size, and reports could be capped at that size.
