# M60. A sync read all of a user's rooms in one turn, if their messages met no push rule

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `RequestCostTest.soDoRoomsWhoseMessagesAreReadAndMeetNoRule`
- **Cost:** a first sync of many busy rooms takes a few more turns of the node

**How it showed.** A user ignored the author of 512 messages in each of 16 rooms. One turn of the node read them all, and would have read any number of rooms.

**Cause.** The fix of [M3](m3-push-rules-hold-the-node.md) counted the work of rules, and not of reading.

**Fix.** Each event that is read counts too. `MembershipTracker` also copied a user's whole table once for each new room, and now copies it once.

**Review.** Its test fails without the fix. From the code, an event is counted before any test that could skip it. No new run was made.
