# R100. Two nodes gave the same state digest for different states

- **Status:** fixed
- **Found by:** a tester of the core
- **Test:** `VenueTest.theDigestTellsWhetherARevocationHasArrived`, `theDigestTellsWhetherTheTopicHasBeenDeleted`
- **Cost:** the digest of a room with a deleted setting or a revoked member differs from that of an older build

**How it showed.** During a split, one side deleted a topic and revoked a member. Both sides gave the same digest, with different topics and counts of members.

**Cause.** The digest covered only the ids of the deciding events. A redaction or a revocation changes what such an event means, and leaves it in place.

**Fix.** The ids of those events are hashed a second time. The protocol and the reference model say so too. The tester's script passes.
