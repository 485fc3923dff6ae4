# vd4. A gateway left a sound home server for one that was cut off from it

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `HomeDiallerTest.butNotToOneThatIsCutOffFromItsPresentOne`
- **Cost:** with several home servers, each tells its gateways of the others every 10 s, in up to 29 bytes

**How it showed.** A minute after its own server answered again, the gateway moved there, and no more talk crossed to the other.

**Cause.** [Going back](kb27-gateways-never-go-back.md) took two handshakes for health.

**Fix.** A home server tells its gateways which others it is in touch with, and knows to serve (`HomeStanding`). Only those count. A split in the last ten seconds before the move still parts the gateway from the other server, as any later split would.
