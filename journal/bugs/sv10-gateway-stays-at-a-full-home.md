# sv10. A gateway stayed at a full or revoked home server

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `HomeDiallerTest.aServerThatIsLeftOnPurposeComesLastButIsNotGivenUp`, `CutGuardTest.aGatewayLeavesAFullHomeServerForOneThatHasRoom`
- **Cost:** a node that can reach only the full server is offline for 8 s in each minute

**How it showed.** Nothing crossed either way in 90 s, though the other home server was well.

**Cause.** Only silence made a node move, and the same address won each round.

**Fix.** A full home server says so if another can store, and whoever has dialled it hangs up. A server that was hung up on while it spoke is dialled 8 s after the others.

**Considered.** Putting it last in the usual order gives the others only 250 ms, which a nearer server makes up.
