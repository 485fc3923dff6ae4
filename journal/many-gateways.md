# Forty gateways without the internet

**The problem.** Each node kept every configured address as a peer. Forty gateways on a routed network made 780 links, and each phone had 40, so a gateway's 4,096 places were full at 4,096 phones in the whole venue. Nothing worked over IPv6.

| Option | Links | Why, or why not |
| --- | --- | --- |
| TLS streams to two hub gateways | 77 | It needs a new port in the venue's firewall, and sync takes the far end of any stream for the home server, whose time and counts it believes |
| Four peers at random, as phones have | 160 | Paths are longer, and nothing joins two groups after a heal |
| **The first two in the list that serve** | 77 | Chosen. It is one rule in front of the choice of peers, and no packet changes. Two hops join any two gateways |

With the plain rule, two buildings whose only bridge is late in the list stay apart: the bridge picks the first building's hubs, and nobody in the second picks the bridge. So a node that finds itself among the first two asks everyone. It learns which address is its own when its ask comes back to it.
A bridge that reaches neither hub of the other group is still missed, which the mesh found.

`ManyGatewaysTest` runs 40 at 10% loss. They are joined within 5 s of a start, stay joined when one hub dies, and are joined again within 40 s of losing both hubs, or the first 20. Most of that is the 25 s in which a silent peer is given up.
Five real gateways do the same on a network with no IPv4. **Forty real gateways under talk were not run,** so what a hub's processor carries is not known.

Lists of up to four are asked whole, as before.

**A wrong guess.** The rule first applied to all configured addresses, and we thought that no scenario had more than four. Cells with `pairs` do, and there each address is a link that somebody needs: the fuzzer's seed 84 left a phone alone. Only the list of gateways, which all nodes share, may be cut short.
