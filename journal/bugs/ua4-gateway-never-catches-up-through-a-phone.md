# ua4. A gateway with no line never got, through an online phone, what was said before that phone came

- **Status:** fixed
- **Found by:** an outside check of a cluster under faults
- **Test:** `StrangersBetweenTest.aGatewayWithNoLineIsLevelledThroughAStrangersPhone`, `StrangersTest`
- **Cost:** all that the gateway lacks crosses the phone's mobile data once. A gateway with no line sends a query to a neighbour, or to each of a few, at most every 30 s. An older phone answers it from its own store

**How it showed.** In a busy venue a gateway lost its line, and a stranger's phone with mobile data came onto its Wi-Fi 20 s later. New talk crossed at once. What was said in those 20 s never did, and the gateway said that it lacked nothing.

**Cause.** A server mends gaps only by comparing whole stores with a neighbour, and a partial phone has no whole store. Queries for single rooms were passed on, but a server asks none.

**Fix.** A query of the whole store that has a reach is now for a server, and phones pass it on as they do one for a room. See [a gateway with no line](../../docs/catching-up.md#a-gateway-with-no-line). The fuzzer's halls of strangers now draw such gateways.
To sweep each of the guests' rooms instead would have missed new rooms, invitations and sanctions.

**What is left.** In a dense crowd, the online phone has to be the gateway's own neighbour, since a phone there searches no further. On a Wi-Fi without multicast the gateway cannot even tell which neighbour is online, so talk can wait for the uplink all the same. [A route](../a-route-to-a-server.md) that ends both has been built, and is not applied.
