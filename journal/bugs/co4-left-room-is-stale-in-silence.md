# co4. A room that was left long ago was stale in silence, and could not be followed

- **Status:** fixed
- **Found by:** an outside test of partial phones, on real processes
- **Test:** `PartialPhoneTest.aRoomThatWasLeftLongAgoIsNoLongerKeptUnlessItIsFollowed`
- **Cost:** none

**How it showed.** Two hours after leaving a room, a phone gave 1 of its 31 messages with no mark. To follow the room changed nothing.

**Cause.** There were two lists of the rooms that a phone keeps. Sync's removed departed rooms after adding the followed ones, and that of the client API did not remove them at all.

**Fix.** Both now use `Followers.keptHere`.
