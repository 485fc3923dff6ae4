# ap57. The status page miscounted after a replacement and a restart

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `MonitoringIT.theFiguresLeaveOutARevokedBadgeAndOutlastARestart`
- **Cost:** a server writes one note a minute, and after a start reads up to 2,048 earlier events at each reading

**How it showed.** It counted retired badges as in use, too few recent writers, and too short a time for a gateway that was cut off.

**Cause.** A badge was never taken out of the count. Writers were counted only from the start on. A gateway that was connected when its home server died was taken to have left at the restart.

**Fix.** Revoked and banned badges are left out. After a start the server reads back through its last quarter of an hour. It notes each minute which gateways it hears, so such a time can be too long by up to a minute.

**Not chosen.** Reading that quarter of an hour at the start, where it can be 900,000 events. In a busy venue the count of writers is thus low for some minutes.
