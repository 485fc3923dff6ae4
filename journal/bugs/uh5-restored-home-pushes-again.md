# uh5. A restored home server pushes again what it had pushed since its backup

- **Status:** no fix exists
- **Found by:** an outside test of the operator's tools
- **Test:** none: a test would be that of late news, which must be pushed
- **Cost:** none

**How it showed.** A home server was restored, and caught up from a gateway. An announcement and a mention from after the backup were pushed a second time.

**Cause.** What was pushed is lost with the disk. Such an event cannot be told from one that was written while the server was down, and never pushed.

**What was weighed.** Pushing nothing that comes during the catch-up would drop the mentions of the whole outage. A repeat is the smaller harm, and ends with the six hours for which news is pushed at all. Alarms that have ended are not repeated.
