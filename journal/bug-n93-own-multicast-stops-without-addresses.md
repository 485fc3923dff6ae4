# N93. Where no address is configured, a node is slow to learn that its own multicast has stopped being forwarded

- **Status:** open
- **Found by:** a developer, while fixing N91
- **Test:** `NeighbourhoodTest.soItDoesWhereNobodyIsGivenAnAddress`, expected to fail
- **Cost:** none
- **Known issue:** If the badges carry no gateway's address, and the Wi-Fi stops forwarding one device's multicast while it still hears the others, its messages do not leave by Wi-Fi until its turn to announce itself, or at all if broadcast is blocked too. Nothing is lost. Give `gateway-addresses` in the venue file.

**How it showed.** In a model of four phones without broadcast, the muted one had no peer after 300 s.

**Cause.** The check of [N91](bug-n91-own-multicast-stops.md) runs only where addresses are configured.

**Fix.** None yet. Running the check everywhere was tried, and passes this test. But it took discovery beside one talker to 30 bytes a second, where 25 are allowed, and in its first form it failed two cases of `OverloadTest` and one seed of `HallsTest`. The present form still takes too much air in one of those cases. The other gates have not been run with it.
