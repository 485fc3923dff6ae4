# Y41. Under heavy talk, revocations and new rooms are not compared with a second opinion or across a crossing

- **Status:** open
- **Test:** `RoomRoundsTest.aPeerThatIsNoChildIsGivenTheRevocationsAndNewRoomsThatItLacks`
- **Cost:** none measured
- **Known issue:** While the venue is very busy, a revocation or a new room that a group of phones on Bluetooth connections has missed may not reach it from a neighbouring group until the talk eases, or until one of them is near a gateway.

**How it showed.** A phone did not answer a peer's sketch of the venue's own events. This was shown on one node only, and not in a whole venue, so the delay that it causes has not been measured.

**Cause.** `RoomRounds.compareWanted` opens that comparison with crossings and second opinions. But `accepts` goes on only for a child, on a faster network, or for a wanted room, and `HeldRooms.VENUE` is never among the wanted rooms.

**Fix.** Tried: `accepts` also goes on for `HeldRooms.VENUE`, with which the test passes. Left to do: run the scenarios with it.
