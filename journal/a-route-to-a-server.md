# A route from a gateway with no line

**The problem.** In `uplink` and `uplink-far` the venue's line fails, and from ten seconds later a third of 300 phones have mobile data. What was said in those seconds waited until the line came back, six minutes later, and its sender's later talk waited with it.
Crossings push only new talk. The one thing that compares a gateway with the home server guessed which neighbour leads there: one whose beacon says so, or else the last partial phone, or each of a few peers. A phone passed the query on only to its stream or to a few peers, and in a crowd that is nobody ([ua4](bugs/ua4-gateway-never-catches-up-through-a-phone.md)).

## The options

| Option | Verdict |
| --- | --- |
| Flood each comparison | 1,200 frames every 15 s on this floor, also in a venue with no internet at all |
| A byte in each `Stand`, with the hops to a stream | A first prototype, which ended the waits. It knows only connections, counts to infinity when the line fails, is paid for in every venue, and loses what the old flood did for two gateways that both have no line |
| Online phones advertise all the time | The same standing cost, and on broadcasts it needs a timer |
| A route to each server | What signed beats would give. Its cost grows with the gateways, and nothing needs it yet |
| **One distance vector to the best server, silent until a gateway searches** | Chosen (`ServerRoute`) |

**One destination.** Servers are ranked: the home server, and then the gateways with no line by their badges. Every node keeps a route to the best that it has heard of, as bridges do to the root of a spanning tree.
A search is then no message of its own. It is the gateway's advert of itself, and whoever knows better answers it. The advert stays with each neighbour, so a phone that comes online an hour later answers at once. If nobody does, the other gateways are compared with the first, and so with each other.

**No loops without sequence numbers.** Only a server could number the routes, and that is the signed beat. Until then Babel's feasibility condition is reset by a hold-down, and a cost of 64 ends whatever escapes it.

**Room for signed beats.** An advert names its gateway's device, and further bytes are skipped. A beat goes there. It would replace the hold-down by its number, and the strikes against a liar by its signature. Choosing a route and telling it would not change.

**The gate that stays.** A gateway searches only once it has met a partial phone, as before. Whole phones bring it all that they have, and so venues of whole phones send no advert.

## Figures

All are simulated, with one run for each seed. The crossings are untouched in both.

| | Seed | Caught up after 100 s, before | After | Longest wait across the halves in a room with no mobile phone, before | After | All phones' mobile data, before | After |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uplink` | 1 | 108.2 s | 2.5 s | 141.2 s | 16.5 s | 21.2 MB | 21.7 MB |
|  | 2 | 323.4 s | 2.3 s | 361.9 s | 14.0 s | 19.9 MB | 19.9 MB |
|  | 3 | 57.1 s | 9.2 s | 88.3 s | 12.5 s | 21.0 MB | 20.9 MB |
| `uplink-far` | 1 | 323.6 s | 1.3 s | 362.3 s | 16.2 s | 16.3 MB | 18.7 MB |
|  | 2 | 323.8 s | 19.7 s | 362.4 s | 14.0 s | 17.3 MB | 17.5 MB |
|  | 3 | 61.2 s | 17.3 s | 92.4 s | 32.3 s | 17.8 MB | 15.7 MB |

The limit is 30 s. Up to ten seconds of each wait had no path. The route and the timer were not measured apart, since neither does anything alone.
`gateways`, `guest-wifi` and `tiny`, the other small scenarios in which a gateway has no line, hold every promise on seed 1.

On real processes, a gateway was five Bluetooth hops from a phone that came online. What had waited for 50 s reached the home server 5.3 s later, and the gateway 6.9 s later. The old code was not run there.
`GatewayWithNoLineTest` has a crowd of 60 in between. Before, two of its three cases never got the message.

## What an attempt to break it found

The story has two gateways on one Wi-Fi, and three phones with mobile data that are two and three hops away. The phones or a gateway are frozen and killed, or a liar claims the best route. It ran in the simulator and on real processes.

| Fault of the first version | Mend |
| --- | --- |
| Strikes ended at 16 a hop. So a frozen phone kept the route for good if the honest way was over eight hops longer, and kept two gateways with no internet apart | Each strike doubles the penalty, up to out of reach |
| Strikes lasted two minutes, and add up along a way. Three failures put five hops out of reach, and with no route nothing could forgive them | A penalty lasts from 10 to 40 s |
| With doubling, two gateways struck one frozen phone four times. When it woke as the only way, talk waited another 25 s | A neighbour that withdraws its route has its penalty cut to 8 |
| A neighbour that merely said that it was a server was never compared with along the route, and so was never struck | It is compared with like any other |
| A channel that stayed full put comparisons off for ever | They are put off for a minute |
| A next hop whose cost rose was dropped for the hold-down, though only a change of hop can close a loop | It stays |

## What it left

The phones still paid over ten times the floor, since each crossing carried all talk. Neither adverts nor answers were signed, so a liar who claimed a stream and denied every difference kept the route. [The trunk](one-trunk.md) ends both.
A phone whose mobile data is slow is still chosen like any other.
