# M74. `--lan` did not keep out an uplink whose subnet lay inside the hall's

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `ScopeTest.anAddressOfTheHallsSubnetIsNotLocalIfANarrowerRouteLeadsToTheUplink`
- **Cost:** with `--lan`, a route is looked up for addresses on the hall's own subnet too

**How it showed.** In an attack on [the fix of X4](x4-lan-confines-nothing.md), with real processes. The hall was 10.0.0.0/8 and the uplink 10.5.0.0/24. A stranger on the uplink read a private room from a gateway and from the home server.

**Cause.** An address on a subnet in use was taken for local, wherever its route led.

**Fix.** With `--lan`, such an address is refused if its route leads through another interface, unless that one is on the very same subnet. The stranger then read nothing.
