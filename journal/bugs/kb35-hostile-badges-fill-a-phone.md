# KB35. Hostile badges take a phone past its bound, and a hundred stop its receipts

- **Status:** open
- **Found by:** the project's own review
- **Test:** expected to fail: `HostileBadgesTest.soItDoesAfterAnInvitationThatIsNotAnswered`, `soSheDoesAfterTwoHundredBadgesHaveClaimedAllThatTheyCan`
- **Cost:** none
- **Known issue:** Hostile badges can take a phone beyond its bound on what it holds for others, by up to their allowances, with invitations or proofs of overdrafts. A hundred can stop its receipts until it meets a server.

**Receipts cannot be made safe.** With no server, a pledge never ends, and a phone cannot tell a hostile badge's first message from an honest one's. So for any finite disk, some number of badges leaves it the choice between refusing a receipt and breaking one. It refuses, and the message's mark stays true.
That number is the reserve divided by the quota. A smaller quota raises it, and refuses honest talkers sooner.

**Proofs of overdrafts cannot be dropped.** A phone without one shows what others have voided, and [it cannot be made short](r71-talk-waits-for-an-overdrafts-proof.md).

**Invitations could be bounded,** by fetching only a room's acts until its invitation is accepted. There is no topic for that, and it was not built. It would not lower the worst case: the same badges can spend the same allowances in any public room that the user is in.
A room stops growing on the phone [an hour after](kb25-phone-keeps-rooms-it-is-out-of.md) she declines.
