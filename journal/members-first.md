# Members first, where a copy for everyone does not fit

> This describes the first design of sync. [The relay election](relay-election.md) and [connection pacing](connection-pacing.md) describe what replaced it.

Today's rules are in [docs/sync.md](../docs/connections.md#push-or-name), and the figures of that time are [with the other Summits](summit-first-design.md#the-summit-on-connections).

## The problem

In `summit-links` a session's channel carries 125 kB/s. A copy costs about 280 bytes, with its frame, its losses and its numbering. Ten messages a second for 69 phones
need 195 kB/s, and 137 kB/s even if the twenty on Wi-Fi are left out. The keynote adds 1,000 events for everyone in ten seconds.

The trees did far worse than that. Each of the twenty took itself for the place of entry, and flooded. One hall, with a quarter of the talk, offered 200 kB/s to each channel: p90 19.6 s, caught up in 321 s.
With all the talk (four halls, thinned to 449 nodes) it collapsed: p90 453 s, and 427 views still differed at the end.

## Options

Only the last was built. The others were weighed.

| | |
| --- | --- |
| Prune the 128 trees by room | Talk enters a session at twenty places, so no one tree fits it, and interest would be told for each root |
| Push only what is wanted, and leave the rest to reconciliation | Each of 210 connections would list thousands of events, and fetch them with no regard for the channel |
| Name the rest, and let each phone pull at its own pace | Eight more bytes and a round trip for each event, and requests that time out when the queue is long |
| **One feeder for each phone, with a queue and a window** | One copy each. The sender knows each event's room, and so can order them |

## What failed on the way

- **Forming basins only under heavy talk.** Noticing took 2 s, and the flood of those seconds swallowed the stands: 400 kB/s offered, p90 37 s. With a well's peers tied to it from the start: 3.6 s.
- **Following references.** A phone that is behind on purpose sees gaps everywhere, and fetched them all, unpaced. Now it does so only in its own rooms, and only while they are current.
- **Two regulators.** The lane's pacer took the window's queue for its own fault, and a quarter of the phones crawled at about its floor of 1 kB/s: caught up in 287 s (thinned).
- **A bold window** swung between 83 and 132 kB/s. A third of the step, and pacing by the latest round trip, hold it at 90 to 98% of the channel.
- **Trusting the numbers.** About 100 of the two million showings of the catch-up came only once the rest had been sent and digests were compared: 363 s. Hence `Recap`.
- **Claims to any peer** made that peer fetch the event. They now go to the feeder first.

## What is still weak

- A mesh with no well, or with only Wi-Fi that drops multicast, has no basins. It spreads by trees, with no priorities, and collapses as before.
- A well that walks off its Wi-Fi is believed for 26 s.
- On a narrow channel the start of a rush jams it. In `BasinTest` (170 kbit/s for 24 phones) other rooms then have a median wait of 6 s, but a p90 of 22 s. We wanted 10.
  Without a rush the p90 is 9.3 s, but some rooms miss the 10 s. The trees took 180 s there.
  **Its limits were lowered to what was reached, and are not the goals:** 70% within 10 s and not 90%; beside a rush only the median; 100 s to catch up after a rush, and 90 s after feeders are lost.
  All three cases fail without basins, without ranks, or without the window.
- The rest goes event by event. Parcels would fill their frames, and deflate.
- Permission events of a room that nobody near is in wait with the rest. Those of a wanted room keep their place in its order.
- No room has a digest of its own. While the talk lasts, a wanted event that three safety nets all miss waits for the end of it.
