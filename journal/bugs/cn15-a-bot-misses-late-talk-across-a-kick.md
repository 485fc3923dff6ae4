# cn15. A bot never heard a late message that came while it was out of the room

- **Status:** fixed
- **Found by:** an outside test of clients and push
- **Test:** `BotTest.hearsALateMessageThatCameWhileItWasOut`
- **Cost:** none

**How it showed.** The message was written beyond a split while the bot was a member, and arrived between its kick and its new join.

**Cause.** Syncs pass over a former room, and a new join owed only what had arrived since the last of them.

**Fix.** A new join has the room searched from the departure on, for what belongs before that.

**Considered.** Owing everything since the departure. A bot would then answer all that was said in its absence.
