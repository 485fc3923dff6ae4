# cx7. A room that was private for seconds ended its screen for good

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `ScreenTest.aRoomThatIsPrivateLosesItsStageAndKeepsItsAlarms`
- **Cost:** none

**How it showed.** A room was made private, and public again. Its screen said that the link was withdrawn, and showed no alarm.

**Cause.** The host gave the same 403 for a private room as for a withdrawn link, and the screen takes that as final.

**Fix.** A private room's link gives the alarms, and nothing of the room. The screen ends only on the host's own code for a withdrawn link, or at the end of the event.
