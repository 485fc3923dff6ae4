# W18. A home server with an empty disk served alone after 9.5 s

- **Status:** fixed
- **Found by:** a review of the promises (W18, X9)
- **Test:** `SiblingsTest.oneThatHasLostItsDiskDoesNotServeAlone`, `CutGuardTest.aHomeServerWithAnEmptyDiskServesOnceAGatewayHasRefilledIt`, `aPhoneDoesNotMakeOneOfSeveralHomeServersWholeAfterALostDisk`
- **Cost:** one of several home servers that has lost its disk, or comes from a backup, answers 503 until it has caught up with another server

**How it showed.** With the others out of reach, it gave its empty history with 200.

**Cause.** The wait for the others ended whatever the node knew of its disk.

**Fix.** It does not end while the node knows of a loss. Gateways and phones can still dial the server, and refill it.

At first a phone was enough for that, though it holds only its own rooms. It now takes another server.
