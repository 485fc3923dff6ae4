# ua4. A gateway with no line never got, through an online phone, what was said before that phone came

- **Status:** fixed
- **Found by:** an outside check of a cluster under faults
- **Test:** `StrangersBetweenTest.aGatewayWithNoLineIsLevelledThroughAStrangersPhone`, `StrangersTest`, `GatewayWithNoLineTest`, `ServerRouteTest`
- **Cost:** all that the gateway lacks crosses the phone's mobile data once. A gateway with no line has an advert cross every connection, and sends a query along its route every 15 to 60 s

**How it showed.** In a busy venue a gateway lost its line, and a stranger's phone with mobile data came onto its Wi-Fi 20 s later. New talk crossed at once. What was said in those 20 s never did, and the gateway said that it lacked nothing.

**Cause.** A server mends gaps only by comparing whole stores with a neighbour, and a partial phone has no whole store. Queries for single rooms were passed on, but a server asks none.

**Fix.** A query of the whole store that has a reach is now for a server, and phones pass it on as they do one for a room. See [a gateway with no line](../../docs/catching-up.md#a-gateway-with-no-line). The fuzzer's halls of strangers now draw such gateways.
To sweep each of the guests' rooms instead would have missed new rooms, invitations and sanctions.

**In a crowd** a phone searched no further, and on a Wi-Fi without multicast the gateway could not even tell which neighbour was online. The query now follows [a route](../a-route-to-a-server.md).
