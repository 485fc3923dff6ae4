# KB31. An organiser can enter any room that was ever public

- **Status:** open
- **Found by:** a review of the code
- **Test:** `OfficialJoinTest.aRoomThatWasClosedLongAgoStaysShut`, which is expected to fail
- **Cost:** none

**How it shows.** With a modified client she signs an official join that cites the room's creation. No such room is sealed.

**Why it stays.** On purpose, no closing that races her binds her, and a late join cannot be told from a racing one. Ending the right at the closing's cut changes stored verdicts, and was not tried.
