# Pacing connections that share a channel

`docs/sync.md` describes the design and defines its terms. The figures of what ships are at the end of `relay-election.md`.

## The problem

The first design paced each connection by its own round trips. Connections share the air, so each took the others' queue for distance, and sent more.
With 300 phones on Bluetooth connections, or 100 on Wi-Fi without multicast, the channel stayed full and the histories never met (`first-design.md`).
Much of the load was not events: every peer named, counted and asked for what every other peer had.

## The choice

- **One rate for each radio**, and not for each connection. It is steered by the one-way delay of the peers' frames, as in LEDBAT (RFC 6817), with a term
  for the queue's growth. Loss says nothing here, since a Bluetooth connection loses nothing.
- **One queue for each peer, and one scheduler**, which sends the talk of a peer's own rooms first. This replaces three classes that each held events back.
- **A tree from those who listen.** A pocketed phone, or a phone on Wi-Fi without multicast, takes everything from one peer. Its other connections stay idle.

## What was tried

| Option | Result | Kept |
| --- | --- | --- |
| Tallies and gap requests at their usual pace on a full channel | They fed the queue that had delayed the events: `packed` took 2.68×. With back-off, 1.76×. | Back-off |
| Holding back other rooms' talk at medium load too | `changeover` got worse, since walkers carry that talk between groups. | Only on a full channel |
| Steering all traffic by the queue that the hubs' broadcasts show | Catch-up starved. | Only for traffic that nobody has asked for |
| Telling every peer its place in the tree every 40 s, for 15 minutes after an overload | The fuzzer's limit on idle traffic broke: 1,530 B/s against 840. | Once after the overload |
| Taking any two Wi-Fi networks without a gateway for one | 2 of 300 fuzz seeds never converged. | They always compare |

## Known weaknesses

- The queue is the median of three peers' delays. A stranger with two connections is that median, until [a round trip to an honest peer](bugs/k10-false-time-stamps.md) refutes it.
- About one fuzz seed in 300 exceeds the limit on idle traffic, on lossy Wi-Fi without multicast or a gateway. No message is lost in those runs.
