# wb1. A deleted alarm was not taken back

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `NotifierTest.aDeletedAlarmIsTakenBack`
- **Cost:** none

**How it showed.** An organiser deleted an urgent announcement, and its push stayed the last under its tag.

**Cause.** The server looked for ended alarms only after a setting.

**Fix.** It looks after every event but a message.
