# xa5. A follower's refused write signs her join

- **Status:** open
- **Found by:** an outside test of the core
- **Test:** `UnkeptRoomTest.aFollowersRefusedWriteDoesNotMakeHerAMember`, expected to fail
- **Cost:** none

**What should hold.** Nobody else sees who follows a room, and a refused request changes nothing.

**How it showed.** Cy follows a public room. Her reply to an event that the host lacks gets 404 (a topic without the right gets 403, with the same result). She is now a member for everyone, for good.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `Submission.checkAndSign` calls `signJoin()` before `sign()`, and a `Refused` does not undo what the group has stored.

**Fix to try.** Check the target, the level and the posting limits before the join is signed, or compose both and store them together.
