# KB31. An organiser can enter any room that was ever public

- **Status:** no fix exists
- **Found by:** a review of the code
- **Test:** `OfficialJoinTest.anOrganiserCanEnterARoomThatWasClosedLongAgo`, of the limit
- **Cost:** none

**How it shows.** With a modified client she signs an official join that cites the room's creation. No such room is sealed.

**Why no fix keeps stored verdicts.** These two stories leave the same events:

1. She joins a public room on one side of a split and bans a harasser there, while its creator closes it on the other side.
2. The room is closed, and she later signs that join with an early clock.

Stores hold the first, in which her join and her ban stand. A rule that ended her right at the closing's cut would reject both there, and would let any creator undo the staff's acts by a backdated closing. A new form of closing would bind only rooms that are closed from then on, and would give creators that same power.

She gains no secret by it. A room that was ever public is not encrypted, and says "Not private", so any badge can read it. Her join is shown to its members.

**Read again.** The two stories stay the same with a new form of closing, whose cut lacks her join in both. To refuse the second is to lift the ban in the first, in a room that was public when she entered it.
