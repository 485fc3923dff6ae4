# Y41. Under heavy talk, revocations, new rooms and overdrafts were not compared with every neighbour

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `RoomRoundsTest.aPeerThatIsNoChildIsGivenTheRevocationsAndNewRoomsThatItLacks`, `RoomRoundsTest.aPeerThatHasMissedAnOverdraftIsToldOfItsProof`
- **Cost:** a node of an earlier version leaves the markers out of its sketch, and is told of them again in each round

**How it showed.** A phone did not answer a peer's sketch of the venue's own events. And no sketch of a room showed that a node had missed an overdraft. Both were shown on one node, and not in a whole venue.

**Cause.** `RoomRounds.accepts` went on only for a child, on a faster network, or for a wanted room, and the venue's own events were never among the wanted rooms. The markers of overdrawn badges were only in the comparison of everything, which a flooded node does not make.

**Fix.** Every neighbour's sketch of the venue's events is answered, from the usual rations. The markers count among those events. One that the neighbour lacks is named to it, and it then asks for the proof as it would after a digest.

**Review.** Each of the fix's three parts was undone in turn, and a test failed each time. It was not tried in a whole venue.
