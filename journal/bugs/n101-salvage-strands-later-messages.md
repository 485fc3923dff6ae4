# N101. A salvage said nothing of the intact messages behind a damaged one, and their texts were lost

- **Status:** fixed
- **Found by:** a tester, by reading the code
- **Test:** `RestoreCommandTest`
- **Cost:** none measured

**How it showed.** The damage hit one unsent message. `restore` handed the later ones of its chain to the node, where they waited for ever, and no screen or export showed them.

**Cause.** A message needs its device's previous event in the room, and the only copy of that one was gone.

**Fix.** `restore` prints the time, the author and the text of each unsent message or edit that needs an event which it could not read, unless its author had deleted it. They are not signed anew: another node may hold the missing event after all, and each would then be shown twice.
