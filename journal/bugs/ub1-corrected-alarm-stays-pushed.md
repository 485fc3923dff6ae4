# ub1. A corrected or ended alarm still waited for an offline phone

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `NotifierTest.anAlarmThatHasEndedIsReplacedWhereverItWaits`
- **Cost:** one more push to everyone when an urgent announcement ends

**How it showed.** An organiser corrected "north door" to "south door" in the app. A phone's push service kept both as urgent.

**Cause.** The app corrects with a new message, and a push replaces only one with the same tag, which is its message's id. Ending or deleting an alarm left it waiting in the same way.

**Fix.** When an alarm that this server has pushed stops running, it pushes "An earlier announcement has been corrected or ended" under that tag. Browsers require each push to show something, so the old one cannot simply be removed.

A deletion ([wb1](wb1-a-deleted-alarm-is-not-taken-back.md)) and a restart ([wb4](wb4-a-restart-forgets-running-alarms.md)) needed fixes of their own.
