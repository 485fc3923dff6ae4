# R9. With 17 devices in a room, a kick or a ban withdrew all that its subject had said

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `LimitsTest.aRemovalKeepsWhatTheModeratorHadSeenOfAHundredDevices`, `LimitsTest.aThousandForksCostTheModeratorLittleAndHideNeitherTheJoinNorAnotherDevice`
- **Cost:** banning a subject with over 125 chains takes a 32nd of what an attendee may still sign, where it took a 120th

**How it showed.** A user had written from 17 browsers, and was kicked. All 17 messages were withdrawn, although the moderator had seen them.

**Cause.** A cut named the latest 16 chains. The oldest held the join, which all the others cited.

**Fix.** A cut names every chain, up to what its author can afford: about 125 for an attendee, and 512 for an organiser or a revocation. An honest badge's whole share holds only some 160 devices, if they say nothing.
If there are more chains, each one that is kept brings its join, and devices take turns, so a thousand forks of one device hide no other. Only the oldest chains are then lost.
The reproduction passes. `FloodedRoomTest` asserted that a ban of 1,500 forks keeps none of them, and now that it keeps 124.

**Review.** By reading only. The 125 tips are those of an attendee who has signed little. They fall with what is left of her share, to 16. The join is still kept then, so only the oldest devices' talk goes.
