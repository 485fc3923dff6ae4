# Watching a venue

**The problem.** An organiser must see that a gateway is cut off, and what to do, at the very time when the internet is down.
Before this a node gave only the few fields of `/status` in the client API, with no history and no traffic.
[docs/monitoring.md](../docs/operations.md#monitoring) says what each figure means.

## Choices

Only the first of each row was built. The others were argued, not measured.

| Chosen | Instead of | Why |
| --- | --- | --- |
| Each node shows what it sees itself | Gateways report to the home server | Reports cannot travel in the outage that they are for. All 16 kinds of item are taken, and reports by radio would cost airtime and could be forged. The price: the home server does not know a hall's neighbours or backlog |
| Meters wrap each link and its inbox | Counters inside sync | The protocol cannot come to depend on them, and the simulator runs none |
| The node keeps 181 readings for each of three spans | History in the page, or Prometheus with Grafana | People open the page after something went wrong, and a hall has no Prometheus. It is lost at a restart |
| Plots in plain SVG | A chart library | The whole page is 12 kB compressed |
| Prometheus's model and text writer, without its registry | Writing the format by hand | Names from badges are labels, and need escaping. It adds 190 kB to the jar, and is not loaded before the first scrape |
| The node's password, or an organiser's badge | Any session | Every badge gets a session on a gateway |
| A token of its own for `/metrics` | The password, or none | The password posts as the node. Without a token anyone could watch a flood of theirs take effect |
| Ready means: can store, and is not catching up | Ready means online | A load balancer would drop every gateway in an outage |
| Dead after 30 s without an answer from the node's thread | The port answers | The port has its own threads, and answers while the node hangs on its disk |

The health checks need no token, so all callers share one reading, at most two a second. `HealthTest` asks 50 times and counts one.

## How it was checked

- `MonitoringIT` puts a channel that counts for itself between two processes. Its frames and bytes equal the node's, exactly, each way.
- `promtool check metrics` (2.42) has no complaint. That Prometheus scraped a home server with the document's configuration, and
  its alarm for gateways named the one that had been stopped.
- A home server, three gateways and a phone talked at two messages a second, while the home server was frozen for 25 s.
  The page was looked at on both kinds of node, at both sizes, light and dark.
- In the demo, which links to the page, a cut of the internet showed after 8 and 9 s in two runs, and its end after 6 and 7 s.

## What looking at it showed

- **The plots lied across the freeze.** The home server took no reading for 25 s, and a straight line said that three gateways
  were connected all along. Lines now break after three steps without a reading.
- **A gateway that was cut off showed a backlog of 0** while people talked. It counted only its own events, and phones' messages
  are not its own. It now also counts anyone's messages since the cut.
- A young node's history was a sliver at the right edge. It is now stretched to fill the plot.
- The home server has no radio, and led with "Airtime 0 B/s". It now shows its internet traffic there.

## Not known

What the meters cost a busy gateway was not measured: each frame takes two atomic additions, each one heard a look-up under a
lock, and each message a copy of 21 counts. The spans of 3 and 24 hours were tested on a virtual clock only.
