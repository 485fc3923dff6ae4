# tc10. A desk handed on no ban from a room that was closed at the time

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `DeskHandoverTest.aBanIsHandedOnInARoomThatSheHasClosed`, `TwoDesksTest.aBanInAClosedRoomWaitsAtTheDeskUntilItIsHandedOn`, `aBanInAClosedRoomBindsTheReplacementFromItsOpening`, `ReopeningTest`
- **Cost:** a node reads the issuances at its first join, and again after each new issuance or revocation

**How it showed.** Olga banned Ana from a room, closed it for a while, and replaced Ana's badge. The new badge could join once it was open.

**Cause.** The desk skipped every room that was not public.

**Fix.** It also signs where the organiser has joined officially, and a volunteer cannot replace such a badge.
An organiser who is not in the closed room has no rights there. The badge then stays on the desk's waiting list, with that room's name, until a member has banned the new one, or the room is open and the retirement is repeated. `venue make` names the room too, and hands the ban on once it is open.

**The second fix.** Between the opening and that act, the new badge could join. `InheritedBans` now says which bans are due, for the desk, the folder and every node.

- Whoever opens a room signs those bans first. They need not be in one commit with the opening: it follows them in its author's chain, so no node places it without them, and a crash in between leaves the room closed. As separate requests they also pass the guard of cuts, and a client with its own key can sign them.
- An honest node refuses the join of a badge that is due a ban from a public room. That covers an opener who had not heard of the replacement. To unban the old badge lifts it.

A rule of the room that reads the link between badges was not built, since verdicts would then rest on a volunteer's word. So a modified client can still join if the opener had not heard of the replacement, until the ban is handed on.
