# wc3. A restored home server went on saying that it was catching up

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `NeedlessWaitsTest.aRestoredHomeServerIsLevelOnceItsGatewayHasDialled`
- **Cost:** none

**How it showed.** The only home server was restored from a backup in a silent venue. Both gateways dialled it, and it held every event. After 155 s it still said that it was catching up, and `venue revoke` refused its folder.

**Cause.** `venue make` enrols one device for each gateway and throws its key away. Since [vf1](vf1-spare-gateway-levels-an-emptied-home.md) the server waited for every gateway *device*, and that one can never dial. The first guess, that the five seconds of greeting were at fault, was wrong.

**Why no test saw it.** The stories' venue had no such enrolment. Every home server in them now imports that roll at each start, and the existing test failed at once.

**Fix.** It waits for gateway *badges*. While no loss is open, it notes which device serves each badge, and after a loss only that device counts. With no note, any device of the badge does.
