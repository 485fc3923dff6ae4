# wb2. An ended alarm's words stayed as a plain notification

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `worker.test.ts`: an alarm takes the place of the plain notification that came before its pin
- **Cost:** none

**How it showed.** An announcement was pushed under its room's tag before its pin came, and only the urgent push was taken back.

**Cause.** A push replaces only a notification with the same tag.

**Fix.** The service worker closes every other notification of the same event.
