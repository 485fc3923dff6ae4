# KB36. A liar in range keeps a node "catching up", and falsifies the directory's counts

- **Status:** open
- **Found by:** the project's own review
- **Test:** expected to fail: `HostileBadgesTest.soIsOneThatIsRepeatedForAnHourAndNeverMadeGood`
- **Cost:** none
- **Known issue:** Any liar in range can keep a node saying that it is catching up, and falsify the counts of members in a phone's directory.

**How it shows.** One false digest a minute is enough. The status is right again two minutes after the last.

**Why no rule can end it.** Take an honest neighbour that holds more, and is heard by this node but cannot hear it. It repeats its count, and answers nothing. The liar sends the very same frames, and signs them if he has a badge.
So a node that ever stops believing the liar also calls a partial history whole beside the honest one. That is the worse answer. [The waits that the status causes](../../SECURITY.md) are bounded instead.

**The counts.** A count of members is proved only by every join, and nothing can prove that no departure is left out. A phone that does not hold the room can thus only take someone's word.
A server's signature on the count would shut out liars who are no servers. That changes the format of findings, leaves no count where there is no server, and was not built. No rule rests on the count.
