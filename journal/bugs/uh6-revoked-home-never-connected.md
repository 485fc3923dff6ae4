# uh6. The status page said that a revoked home server had never connected

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `MonitoringIT.aHomeServerThatDiesIsNamedByTheOther`
- **Cost:** a revoked server's successor is missed only once it has connected

**Cause.** The fix of AP52 left a revoked server out of the names, but not out of the count.

**Fix.** It is left out of both.
