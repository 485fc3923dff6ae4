# KC1. A phone misses a join whose hint it holds

- **Status:** fixed
- **Found by:** [a trace of a long backfill](../long-backfill.md#what-is-left), and then an outside test of phones as real processes
- **Test:** `SharedHintTest.aJoinThatIsOnlyNamedAmongACrowdsComesWithTheOthers`, `SharedHintTest.whatNewTalkRestsOnIsAskedFor`, `IdCheckTest`
- **Cost:** six bytes for each list of owed events; a change of the frames

**How it showed.** A phone on mobile data counted 41 members of 42, and said that it was up to date.

**Cause.** A crowd's joins and a backlog are named to a peer in place of being pushed, and the peer skipped each hint that it held.

**Fix.** The list carries [the checksum of sy3](sy3-invitation-with-a-held-hint-never-comes.md), which its sender computes without a read. The peer checks it only if it has skipped a name. The sender also no longer takes a peer's mention of a hint as proof, if it holds two events with that hint itself.

**The same mistake elsewhere.** A review of the design had found two places that knew a missing event's whole id, and did not ask for it if its hint was held. Both now go by the id: `NeedsFetcher` between servers, with the record of what `NeedsServer` has sent, and `EventReceiver.followReferences` on every node.

**What was tried.** To believe a name if its namesake came lately needs no new bytes, but fails when the two events are seconds apart.
The first test published the joins at the home server, which pushes those, so it passed without the fix. They have to reach it as a backlog.

**What remains.** A single new event that is only named, by a hub's index or a peer's mention, has no checksum. A node that holds its hint gets it with its author's next event, with the next digest, or with the room's next sweep.
