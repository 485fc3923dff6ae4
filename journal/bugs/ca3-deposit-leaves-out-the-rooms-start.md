# ca3. A deposit left out the start of the room

- **Status:** fixed
- **Found by:** an outside test of what a carrier's receipt leaves out
- **Test:** `OneLossTest`
- **Cost:** until one of a member's events in a room has reached a home server, each deposit has the acts that her join rests on. For the last of 200 invitees that is 200 events

**How it showed.** Ana held the only copy of a private room with twelve invitations. A stranger's receipt covered her message and the last eight acts, without the room's creation. The message waited at the home server for ever.

**Cause.** `Depositor` took at most eight events that were neither own nor cargo, and called the rest safe elsewhere. One lost gateway's word had made them no cargo.

**Fix.** Whatever a message waits for is deposited, back to what a home server has signed for, and so is its author's earlier talk. The bound of eight is left only for the earlier talk of someone whom it answers, since a server releases the answer without that (`LinkReleaser`).

**What was weighed.** With no bound at all, one reply would deposit most of a room: phones do not know which of other people's events a home server holds. Noting what came from a node that was online would have been one more word that proves less than it is taken for.
