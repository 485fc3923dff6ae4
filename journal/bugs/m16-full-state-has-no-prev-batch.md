# M16. A sync with `full_state` has no `prev_batch`

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `SyncTest.aSyncWithTheFullStateSaysWhereTheHistoryOfAQuietRoomGoesOn`
- **Cost:** none measured

**How it showed.** A bot that resumed with `full_state=true` was told that a quiet room had no history.

**Cause.** `RoomReader` gave no place for an empty timeline.

**Fix.** It gives the place after the room's last event. The reproduction passes.

**Review.** The test was seen to fail on the old code, and a reading of the fix found no fault.
