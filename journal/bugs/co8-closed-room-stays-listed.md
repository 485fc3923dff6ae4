# co8. An online phone went on listing a room that had been made private

- **Status:** fixed
- **Found by:** an outside test of partial phones, on real processes
- **Test:** `PartialPhoneTest.aRoomThatAServerNoLongerListsLeavesThePhonesDirectory`
- **Cost:** a public room that the answering server has yet to get is left out of a stranger's list until the next search, a minute later

**How it showed.** A room was closed while a phone that had listed it was off. The phone still listed it after a server had answered, and took a join and a post that nobody else accepted.

**Cause.** A server's answer only added events, and a closed room is in no answer.

**Fix.** The rooms that a phone held when a server answered, and that the server did not name, are left out of that search, unless the phone keeps them. That covers a room's old name too.
A search also no longer counts as whole if some of the events that it named did not come.

**What is left.** A search that is not read to its end drops nothing. What was dropped is remembered only in memory. Offline after a restart, the phone lists the room again, under the mark `incomplete`. A person can still be found by an old name.
