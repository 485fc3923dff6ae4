# X4. `--lan` confines nothing, so whoever can route a packet to a node reads every room

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `GatewaySocketsTest.aGatewayIsDeafToWhoeverAsksOnAnInterfaceThatItWasNotToldToUse`, `ScopeTest`
- **Cost:** availability: phones with public addresses on another subnet than their gateway's are refused until it is given `--lan-allow`

**How it showed.** With `--lan hall`, a stranger beyond the uplink read a private room from a gateway and from the home server.

**Cause.** Both sockets were bound to every address, and took any source. `--lan` chose only where multicast went.

**Fix.** `Scope` judges every address that is heard or sent to. It must be on a subnet in use, or else be routed through an interface in use and be private, configured or allowed. Binding would not have done, since a host takes packets for any of its addresses on any interface. A forged source on another interface is stopped only by the system's reverse-path filter, but the answers never go back that way. The reproduction passes.

**Review.** Its tests fail without the fix, and the reproduction passes. With real processes, an uplink whose subnet lay inside the hall's got round it, which is [M74](m74-uplink-inside-the-halls-subnet.md).
