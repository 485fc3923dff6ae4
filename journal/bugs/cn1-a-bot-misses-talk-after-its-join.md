# cn1. A bot missed talk right after its join

- **Status:** fixed
- **Found by:** an outside test of clients and push
- **Test:** `BotTest.hearsAllThatFollowsItsJoin`
- **Cost:** none

**How it showed.** 30 messages came between its join and its next sync, and it heard 20.

**Cause.** A room that is new to a client was given by its end alone, and nothing was owed.

**Fix.** If that end does not reach back to the join, all that has arrived since is owed. A client that has set a limit of its own still gets a limited timeline.
