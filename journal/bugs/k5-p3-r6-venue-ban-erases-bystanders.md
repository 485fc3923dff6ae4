# K5 (P3, R6). A ban from the venue erased other people's messages

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `VenueBanTest.whatOthersSaidInHisRoomStays`, `VenueBanTest.theTalkOfThoseWhomHeInvitedStays`, `LateFloodTest`
- **Cost:** a ban from the venue now has a cut, of 20 bytes for each tip, and is refused for a while after a lost disk, as other bans are; nodes must be upgraded together to agree

**How it showed.** An organiser banned an attendee from the venue. Every message by anyone in a room that he had made was withdrawn on every node. So was all the talk of those whom he had invited anywhere, and of their guests.

**Cause.** The ban had no cut, and treated its subject as it would an overdrawn badge: every event of his counted as absent, his rooms and his invitations too.

**Fix.** The ban withdraws its subject's own posts, name and settings. His invitations, power events and redactions stay if its cut keeps them, as under a revocation. His rooms go on, and leave the directory.
The cut names the last such action of each chain, and no talk, so the ban waits for no flood. See section 5.3 of the protocol. The reproduction with real processes now passes, and so do the three stories of R6.
`LateFloodTest` bans or revokes a user after a random history, and holds that no other user's verdict changes.

**What no rule can keep.** A guest whose invitation the organiser had not seen [still falls with it](k25-unseen-invitation-falls-with-a-venue-ban.md). Take two stories. In one, Ben invites Cy across a split, just before the ban. In the other, Ben has seen the ban,
and signs the same invitation with the same earlier clock for an accomplice. They leave the same events, so a rule must accept both or neither. To accept both would let a banned user admit people to closed rooms for ever.
For the same reason a ban that an older Harbor signed, whose cut is empty, keeps no invitation. The public rooms of its subject do come back.

**Review.** The rule and the argument about unseen invitations were read, and no fault was found. If the ban spares nothing, two cases of `VenueBanTest` fail.
