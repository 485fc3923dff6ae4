# va1. A half-refilled gateway told a member that she was not in the room

- **Status:** fixed
- **Found by:** an outside check of the clients' record
- **Test:** `CutGuardTest.norDoesItDenyAJoinOrAMessageThatItHasLost`
- **Cost:** at such a server, someone who really may not write is told to try again until the line is back

**How it showed.** A gateway lost its store, and then its line after 500 of 3,000 events. Beside one phone, it answered a member's message with a final 403 after 100 s, while its status said that it was catching up.

**Cause.** A refusal became "try again" only while a catch-up was making progress, or the node was alone. A neighbour with nothing to give ended both.

**Fix.** A refusal that rests on the absence of an event is not final while the server waits for another after a loss, or lacks what the home server has counted. That covers joins, invitations, levels, rooms and the targets of replies. Readings had that rule already. A ban is still a 403, since the node holds the evidence.
