# KB25. A phone goes on fetching and keeping rooms that its user is out of

- **Status:** open
- **Found by:** the project's own review
- **Test:** `PartialPhoneTest.aPhoneStopsFetchingARoomLongAfterItsUserWasKicked`, expected to fail
- **Cost:** none

**How it shows.** A phone fetches a room from which its user was kicked or banned, and evicts none that she has left. It also takes the whole venue for a gateway that has no other line. Its disk can fill.

**Why it is open.** A kick can be withdrawn, and only the room's later events show that. A phone that stopped fetching would go on telling its user that she is out. It would need to sweep a room's acts without its talk, for which there is no topic.
A receipt in one's own room takes no pledge, so to evict a room after leaving it could break a receipt. Neither was built.
