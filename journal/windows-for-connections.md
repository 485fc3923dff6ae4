# Windows in place of a rate, and talk before a crowd's joins

Real phones on a perfect Wi-Fi waited for talk for over a minute, for three reasons. One rate served all of a radio's peers, so a single false reading of a queue throttled a hall.
Talk in a busy room was only named, and then pulled behind a crowd's joins. And a phone stayed with a dead gateway for 26 s. [The rules](../docs/connections.md) are documented apart.

**The product has this on Wi-Fi connections only.** Bluetooth keeps its rate, and streams are as they were. [What was left out](#what-was-left-out) says why. Since then [the rate has gone](no-rate-for-bluetooth.md).

## Figures

These are of the whole change, windows on Bluetooth included. `harbor bench storm`, on ten or eleven cores of a 32-core AMD EPYC machine, with other storms beside it. The cells are the p99 of talk to phones, in seconds, on seeds 201, 202 and 203.

| | Calm | The joins | After them | A gateway dies |
| --- | --- | --- | --- | --- |
| The limit | 0.5 | 1 | 1 | 4 |
| Before | 3.7, 6.0, 0.22 | 117, 94, 139 | 92, 84, 112 | 30, 32, 55 |
| **The whole change** | **12.3, 6.1, 6.3** | 0.62, 0.45, 0.75 | 0.41, 0.26, 0.23 | 2.7, 3.1, 2.7 |
| The windows alone, seed 201 | 17 | 122 | 110 | 41 |
| All but putting joins last, seed 202 | 13 | 91 | 83 | 22 |
| All but bringing joins along and the second gateway, seed 203 | 8.2 | 0.74 | 0.27 | 31 |
| TCP streams to the gateways | 20, 15, 15 | 22, 22, 27 | 20, 28, 23 | 5.9, 5.4, 5.2 |
| 100 phones, 20 Mbit/s, 5% loss: the p90, for a limit of 1 | 11.8, 5.4, 4.1 | 1.09, 0.51, 0.55 | 0.65, 0.22, 0.26 | 0.43, 0.84, 0.80 |

**The calm column is a miss, and is not the Wi-Fi's.** Browsers at the home server waited as long for each other, and thousands of deliveries to readers were missing.
Every row but the first two had a `BulkQueue` that let 400 joins a second through at most, and 50 while the node was 100 ms late. That most likely held up the arriving crowd, which joins faster.
[Its patch](bulk-before-talk.patch) lets 3,200 and 800 through, from 200 ms on. **That has not been measured**, and nor has what the queue gains by itself, so the product does not have it.

At the check, 10 s after the last talk, 7 to 13 of 16 phones still differed from the servers in a room, and 0 to 26 of 100. At about 400 bytes a joiner, 16 copies of 4,500 take 115 s of the whole channel, and the run left 110.

- **The windows** cure the false queue, which that storm's stages do not isolate. In the simulator's `cold-start` the p90 fell from 54.5 s to 0.4 s, and catching up from 45 s to 0.3 s.
- **Putting joins last** is what takes the joins' stages from minutes to under a second.
- **Bringing the join along** showed no gain on its one seed: without it a phone asks, and a round trip on loopback is short.
- **The second gateway's names** take the last stage from 31 s to 3 s. They cost one frame of about 60 bytes a second while a phone's rooms have talk, and nothing in silence. That is reckoned, and not measured.

### On Wi-Fi only, and without the `BulkQueue`

One storm was run, to check answers: seed 311, with 2,300 browsers and 1,500 joins, on ten cores that simulations kept full. One phone was stopped for 15 s after the joins.
Every reader got each of 5,991 messages once and in order, and all 18 nodes agreed, on members too. The p99 of talk to phones was **7.9 s** in calm, **1.09 s** in the joins, 0.57 s after them, and 2.8 s when the gateway died.
In calm the load's own generators were 6 s late, and browsers waited as long as phones. So a slow calm stage needs no `BulkQueue`, and the guess above may be wrong. It [was the benchmark's late arrival](gathering-writes.md#the-storms-calm-stage), and the product has since got [another such queue](bulk-before-talk.md).

## Windows or streams

[The patch](streams-to-gateways.patch) lets a gateway take the streams that phones otherwise open to a home server. It is a prototype for timing: the phone takes the gateway for a home server.
Streams lost, though they ran as they are tuned for the internet, with 600 ms of catch-up allowed in each. The likely cause is that sixteen of them share the channel, and talk cannot overtake what TCP has taken.
They also filled over half of the channel in calm, and took 5 s to leave a dead gateway. They were not simulated. A Bluetooth connection needs a window of its own anyway.

## What failed on the way

`FlowControlTest` has whole lanes on one channel, and showed most of these in seconds.

| Tried | Result | Instead |
| --- | --- | --- |
| Setting the window to its last size times aim over round trip, as streams do | Queues of 360 to 470 ms for an aim of 100. The swings passed for jitter, and raised the aim | Half of that step, spread over the round trip's pongs |
| Adding to the window only while pongs are prompt | One of 16 peers got 0.3% of the channel | 100 bytes in every round trip |
| Each peer's own least round trip | A peer that was met behind a queue doubled it, and took 97% | The nearest peer's, unless it is plainly farther |
| Ignoring loss | A buffer of 30 ms was overrun until the repeats' budget ran out, and nothing more came | A lost frame takes twice its size off |
| Beginning at 22 kB on Bluetooth, whatever the channel | 120 connections offered an 80 kbit/s channel three times what it carries, and drained in 566 s, for 334 before | A small first window on a congested channel, and loss with delay cuts deeper: 395 s |
| Halving the window when pings time out | 401 s there | Left out |
| The stamps' queue, with `PathDelay` simply removed | A hall with 1.5 s of jitter fell behind | Twice the jitter is taken off each reading, and is added to the windows' aim |

## What was left out

[The whole change](windows-for-connections.patch), against `3424787c`, also deletes the rate control on Bluetooth, puts a crowd's joins last there and on streams, and sends sanctions ahead of talk.
It failed these tests, in the lab before `358b86da`. None was traced to its cause.

| Test | The whole change | On Wi-Fi only |
| --- | --- | --- |
| `StrangersTest`, seed 2288 | A phone lacked one event for good | Has no Wi-Fi |
| `StrainedConnectionsTest`, pocketed phones | A phone was never level | Has no Wi-Fi |
| `FuzzTest.whatOnceFailed`, the eleventh | Phones lacked one event, until only a crowd's joins were put last | Passes |
| `FuzzTest`, seed 39 | A step was never answered | Passes |
| `ExtrasTest`, all extras on seed 1 | A window lacked 34 messages | Passes |
| `ExtrasTest`, the third day's seed 8 | 98 s, for 90 | Has no Wi-Fi, and takes 107 s with or without this |
| `NewcomerTest` | 22.1 s, for 20; 1.67 times the link's time, for 1.5 | Has no Wi-Fi |
| `OverloadedConnectionsTest`, at twice the capacity | 72 deliveries in the last 30 s | Passes |
| `UnevenLinksTest`, Wi-Fi with 2.5 s of jitter | 91 s, for 60 | Passes. The likely reason is that `PathDelay` stays, so jitter is not taken for congestion |

A lost event may be an older fault that a new draw shows, so those rows deserve tracing whatever becomes of the windows.
There is a gain to be had: with the whole change, a `CrowdTest` and a `BasinTest` that were expected to fail passed.

So a connection has two kinds of sender, `PacedSender` and `WindowedSender`, until windows hold on Bluetooth too. Runs without Wi-Fi are meant to be unchanged to the frame, and the two that were compared gave the same figures to the last digit.
On Wi-Fi, the first pong no longer sets a peer's queue. That was the false reading.

## Known weaknesses

- A path that grows by about 100 ms for good can leave catch-up at a few kilobytes a second, since its window stays above the size at which the delay is tested.
- Under 1.5 s of jitter a backlog gets a fifth of a link of 12 kB/s. Two minutes after such a path has grown by 1.5 s, it gets over 40% in frames of 244 bytes, and 35% in frames of 1,400.
- `uplink` misses its 30 s for catching up, with or without this. On `3424787c` it took 107 s with it. On `21966755` it took **321 s**, and 133 s without: one phone lacked three messages from outside until the venue's line came back.
  That looks like [the missing route to a server](a-route-to-a-server.md), which gives 324 s in `uplink-far`, but it was not traced.
- Streams keep their own window (`StreamWindow`), so there are two such rules.
