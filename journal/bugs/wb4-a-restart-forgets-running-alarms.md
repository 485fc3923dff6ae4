# wb4. After a restart, a corrected alarm stayed beside its correction

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `NotifierTest.anAlarmThatRanBeforeARestartIsTakenBackAndOneThatHadEndedIsNot`
- **Cost:** a server that is restored from a time when an alarm ran takes it back a second time

**How it showed.** The home server restarted, an organiser corrected an alarm, and both pushes stayed urgent.

**Cause.** Which alarms had been pushed was known only in memory.

**Fix.** At its start a server counts every running alarm as pushed.
