# co3. A restored home server never got back the rooms that only phones held

- **Status:** fixed
- **Found by:** an outside test of partial phones, on real processes
- **Test:** `PartialPhoneTest.aRestoredServerGetsBackARoomThatOnlyAPhoneHolds`, `aRestoredServerGetsBackARoomThatThePhonesUserHasLeft`
- **Cost:** a new form of answer, which older phones take for silence. A sweep that has offered something is followed by another after 8 s

**How it showed.** A direct message and a public room were made after a backup, and the backup was restored. Their author stayed online, and neither came back. The invitee was never invited, and the messages stayed marked as having reached home.

**Cause.** In a busy venue a server does not sweep a phone's store. It answered a sweep of a room that it did not know with "no difference", and a creation is in no compared topic.

**Fix.** A server answers `NO_ROOM`, which no relay replaces with its own copy. The phone offers the creation, and its next sweep the rest. Three more places had the same fault:

- Nobody checked that an offer had arrived, and an event whose signer the server had lost too could not be checked. A sweep that has offered something is now followed by another, which offers the signers' enrolments too.
- A phone never offered its user's name or enrolments. It now does when a server's list of them is short (`UserRound`).
- A room that its user left over an hour ago is no longer swept. If that list lacks the departure, the room is swept until the server has it all.

**What is left.** What only a stranger's cache holds, and a server had once signed for, is not offered again.
