# N93. Where no address is configured, a node is slow to learn that its own multicast has stopped being forwarded

- **Status:** open
- **Found by:** a developer, while fixing N91
- **Test:** `NeighbourhoodTest.soItDoesWhereNobodyIsGivenAnAddress`, expected to fail
- **Cost:** none
- **Known issue:** If the badges carry no gateway's address, and the Wi-Fi stops forwarding one device's multicast while it still hears the others, its messages do not leave by Wi-Fi until its turn to announce itself, or at all if broadcast is blocked too. Nothing is lost. Give `gateway-addresses` in the venue file.

**How it showed.** In a model of four phones without broadcast, the muted one had no peer after 300 s.

**Cause.** The check of [N91](bug-n91-own-multicast-stops.md) runs only where addresses are configured.

**Fix.** None yet. Without `Neighbourhood.usesConfiguredAddresses` the check would run everywhere. That adds packets to every simulated run with multicast, and those gates have not been run with it.
