# tc10. A desk handed on no ban from a room that was closed at the time

- **Status:** partly fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `DeskHandoverTest.aBanIsHandedOnInARoomThatSheHasClosed`
- **Cost:** none

**How it showed.** Olga banned Ana from a room, closed it for a while, and replaced Ana's badge. The new badge could join once it was open.

**Cause.** The desk skipped every room that was not public.

**Fix.** It also signs where the organiser has joined officially.

**What stays.** An organiser who is not in the closed room has no rights there, and the desk does not say that it has left the room out.
