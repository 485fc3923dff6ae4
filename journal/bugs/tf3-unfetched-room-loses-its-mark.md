# tf3. A room that was joined offline could lose its mark without being fetched

- **Status:** open
- **Found by:** an outside test of the fix for co10
- **Test:** expected to fail: `PartialPhoneTest.anotherPhoneThatLacksTheRoomDoesNotVouchForIt`, `norDoesOneThatHasJoinedItToo`
- **Cost:** none

**How it shows.** A phone joins a room offline, and has none of its 200 messages. The mark `catching_up` goes when a neighbour joins it offline too, or when the phone restarts and meets another restarted partial phone.

**Cause.** A member that has searched in vain a few times counts as a keeper. And after a restart, a match with a phone that holds as little passes for a match of whole stores.

**A fix that works** is in [a patch](pl5-keep-looking.patch). Only a keeper's word ends the mark, a phone is no keeper of a room that it has marked, and the note that it has been partial is never cleared. Both tests and both forms of the outside test then pass.
It redraws the lab's gates, which [did not all pass](pl5-matching-phones-all-lack-the-same.md) with the changes that it came with. The mark's half cannot go alone: a phone that is no longer partial would never sweep the room, and would mark it for ever.
