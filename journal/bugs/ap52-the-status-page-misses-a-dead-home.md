# ap52. The status page missed a dead home server

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `MonitoringIT.aHomeServerThatDiesIsNamedByTheOther`
- **Cost:** none

**How it showed.** With one of two home servers killed, it said "All is well".

**Cause.** The diagnosis looked only for gateways, and those had moved to the other server.

**Fix.** A home server compares its streams with the number of home servers that it was told of, and names those that it lacks. Its report brings that to the gateways' pages.
