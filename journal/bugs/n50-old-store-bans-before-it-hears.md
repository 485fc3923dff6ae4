# N50. A node that knew its store to be old signed a ban before anything had come back

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `RecoveryTest.evenIfTheBanIsAskedForBeforeAnyOfItHasComeBack`, `aNodeThatHasNeverMetAnyoneBansAtOnceAfterARestart`
- **Cost:** a node that finds its store old refuses bans for its first minute alone, after each start until it has caught up

**How it showed.** A moderator's store was put back from a copy, and her node was alone for 20 s, or for five minutes. A ban just as it met a neighbour withdrew all 20 messages that she had seen.

**Cause.** The wait for earlier events was counted from the start, so it had run out before there was anyone to send them.

**Fix.** With an old store it is counted from the first meeting. Alone, the node waits for a minute, as after a lost disk. A new device that has met nobody yet has forgotten nothing, and does not wait.

**Review.** `evenIfTheBanIsAskedForBeforeAnyOfItHasComeBack` fails without the fix, after 20 s alone and after five minutes. The code was read for a restart during the wait, which keeps the store marked as old. No new run was made, and no way round was found.
