# pl7. A room whose creation nobody in reach holds cannot be joined

- **Status:** open
- **Found by:** the fuzzer, on seeds 90 and 5440, once phones started with only their own rooms
- **Test:** `FuzzTest.soDoTheLastTwoWithPhonesThatHoldOnlyTheirOwnRooms`, expected to fail
- **Cost:** none

**How it shows.** A scenario has a phone join a room that it has never seen. The phone answers "still catching up" until someone who holds the room is in reach. On seed 90 that takes over two minutes. On seed 5440 the only way to a holder is a phone that has not started, and the joiner is killed while its client still retries.
Nothing is confirmed, so nothing is lost. In the app a user joins from the directory or an invitation, which bring the creation.

**Why it is open.** A join cites the room's creation and levels, and is checked against its join rule. Without them a phone could only confirm a wish, and would later have to take that back for a closed room, a ban or a wrong id. That would be a wrong answer in place of an open refusal.
Giving every phone every public room's creation would make its store grow with the venue. Neither was built.
