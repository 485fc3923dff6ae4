# tf3. A room that was joined offline could lose its mark without being fetched

- **Status:** fixed
- **Found by:** an outside test of the fix for co10
- **Test:** `PartialPhoneTest.anotherPhoneThatLacksTheRoomDoesNotVouchForIt`
- **Cost:** on a phone that has ever been partial, a new room stays marked until a server or another member that has fetched it is in reach, even if a stranger has given all of it

**How it showed.** A phone joined a room offline, and had none of its 200 messages. The mark `catching_up` went when a neighbour joined it offline too, or when the phone restarted and met another restarted partial phone.

**Cause.** A member that had searched in vain a few times counted as a keeper. And after a restart, a match with a phone that held as little passed for a match of whole stores.

**Fix.** Only a keeper's word ends the mark, and a phone is no keeper of a room that it has marked. The note that a phone has been partial is never cleared, since any two partial phones come to match.

**Not done.** Starting sync as partial after a restart would have changed when an organiser's phone may sign a ban, and the first match would have ended it anyway.
So a phone that has never met a server, nor a phone that knew itself to be partial, still takes a match of stores for the whole venue.
