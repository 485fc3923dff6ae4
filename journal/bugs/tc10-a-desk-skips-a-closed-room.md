# tc10. A desk handed on no ban from a room that was closed at the time

- **Status:** partly fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `DeskHandoverTest.aBanIsHandedOnInARoomThatSheHasClosed`, `TwoDesksTest.aBanInAClosedRoomWaitsAtTheDeskUntilItIsHandedOn`; expected to fail: `aBanInAClosedRoomBindsTheReplacementFromItsOpening`
- **Cost:** none

**How it showed.** Olga banned Ana from a room, closed it for a while, and replaced Ana's badge. The new badge could join once it was open.

**Cause.** The desk skipped every room that was not public.

**Fix.** It also signs where the organiser has joined officially, and a volunteer cannot replace such a badge.
An organiser who is not in the closed room has no rights there. The badge then stays on the desk's waiting list, with that room's name, until a member has banned the new one, or the room is open and the retirement is repeated. `venue make` names the room too, and hands the ban on once it is open.

**What stays.** Between the opening and that act, the new badge can join. Only a rule that reads the link between badges could prevent that, and verdicts would then rest on a volunteer's word.
