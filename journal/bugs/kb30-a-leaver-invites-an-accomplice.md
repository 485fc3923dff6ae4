# KB30. Someone who has left a private room can invite an accomplice

- **Status:** open
- **Found by:** a review of the code
- **Test:** `LateKeysTest.someoneWhoHasLeftCannotInviteAnAccomplice`, which is expected to fail
- **Cost:** none

**How it shows.** With a modified client she signs an invitation that cites her old join. The accomplice reads what is written after that, and is announced as a new reader.

**Why it stays.** A leave has no cut. Giving it one changes the event's form and the room rules, and was not tried. A ban ends it.
