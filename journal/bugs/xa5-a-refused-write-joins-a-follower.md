# xa5. A follower's refused write signs her join

- **Status:** partly fixed
- **Found by:** an outside test of the core
- **Test:** `UnkeptRoomTest.aFollowersRefusedWriteDoesNotMakeHerAMember`
- **Cost:** none

**What should hold.** Nobody else sees who follows a room, and a refused request changes nothing.

**How it showed.** Cy follows a public room. Her reply to an event that the host lacks gets 404 (a topic without the right gets 403, with the same result). She is now a member for everyone, for good.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `Submission.checkAndSign` calls `signJoin()` before `sign()`, and a `Refused` does not undo what the group has stored.

**Fix.** Before the join is signed, `History.rehearse` makes the checks that do not depend on it: the target, the level, the room's limits and the badge's rights. Composing both and storing them together would need an event that is placed and then taken back, which the store does not do.

**What is left.** A refusal that only the signed event can give still leaves the join, as for a spent allowance or the kick of a senior. A browser signs its join in a request of its own.
