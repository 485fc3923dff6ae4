# Y71. A hall's second gateway broadcast what the first was broadcasting anyway

- **Status:** fixed
- **Found by:** the project's own tests, run by a developer
- **Test:** `BusyVenueTest.aSecondGatewayInAHallDoesNotDoubleItsBroadcasts`, on four seeds
- **Cost:** none measured

**How it showed.** The test of [Y6](y6-second-gateway-doubles-airtime.md) failed at 3.03 times the message bytes, after changes that had nothing to do with it. It had passed by its seed: before those changes, 8 seeds of 12 were over 3.

**Cause.** A leaf broadcasts what comes over a crossing, since its hub may have no other way to get it. Here the peer at the other end of the crossing was that hub. Whenever the hub's copy of a message from the internet came over Wi-Fi before the leaf's own, both broadcast it.

**Fix.** A leaf does not broadcast what its own hub has handed it. It still offers the event if the hub does not name it. Sixteen seeds now give 2.44 to 2.56 times.

**Review.** All four seeds fail without the fix, at 3.01 to 3.05 times. Twelve fresh seeds pass.
