# N15. Where small multicast passes and large does not, nodes hardly catch up, although unicast works

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `NeighbourhoodTest.whereOnlySmallMulticastPassesPhonesTurnToUnicast`
- **Cost:** protocol: a beacon may carry a size; one for each 4,000 bytes of large frames, or in 10 s if there are fewer

**How it showed.** With multicast dropped above 1,280 bytes, a gateway that was 500 messages behind had 31 of them after 180 s.

**Cause.** An empty beacon counted as proof that multicast works, so the unicast peers parted.

**Fix.** A node that multicasts large frames names the largest in a beacon. One that hears six such beacons, and no such frame, takes multicast to be blocked (`LargeFrames`). Padding every trial's beacon would have cost 1,400 bytes each on every network, and nodes that hear each other make no trial. The reproduction passes, in 8 s.

**Review.** Forged reports turned a hall to unicast for five minutes, which is mended: [Y42](bug-y42-forged-report-of-large-frames.md).
