# wc3. A restored home server went on saying that it was catching up

- **Status:** open
- **Found by:** an outside test of the operator's tools
- **Test:** none shows it. `NeedlessWaitsTest.aRestoredHomeServerIsLevelOnceItsGatewayHasDialled` tells the story with one gateway in virtual time, and passes
- **Cost:** none

**How it showed.** The only home server was restored from a backup in a silent venue. Both gateways dialled it, and it held every event. After 155 s it still said that it was catching up, and `venue revoke` refused its folder. That happened in two runs of two, on real processes.

**Cause.** It is not traced, and no fix was tried. `AwaitedGateways` counts a gateway only if its summary has said for five seconds that it is a server, so look there first. That wait ends after 15 minutes.
