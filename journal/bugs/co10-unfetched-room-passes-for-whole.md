# co10. A room that was joined offline passed for an empty one

- **Status:** fixed
- **Found by:** an outside test of partial phones, on real processes
- **Test:** `PartialPhoneTest.aRoomThatIsJoinedOfflinePassesForWholeOnlyOnceItHasBeenFetched`
- **Cost:** two new notes in a phone's store, and one more commit for each room that a partial phone joins

**How it showed.** A phone listed a room with 200 messages, went offline and joined it. It then gave no messages and no `catching_up` mark, also after a restart.

**Cause.** A room counted as kept from the join on.

**Fix.** A phone notes on its disk that it is partial, and which rooms it has begun to keep since (`UnfetchedRooms`). Each stays marked until a keeper has settled it, or whole stores have matched.
To note the rooms that have been fetched instead would have marked every room of an older store, and of a phone that has never met anyone.

A match of stores turned out to prove too little: see [tf3](tf3-unfetched-room-loses-its-mark.md).
