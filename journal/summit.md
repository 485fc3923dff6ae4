# Many cells that overlap

All figures are simulated. `summit` has 40 Bluetooth sessions, 4 Wi-Fi cells, and 4 foyers that each overlap 13 sessions.
The *small venue* has the same shape and rate of talk, with 4 or 5 sessions of 13 or 14 phones to a hall, and a rush of 850 messages. It is not kept; `HallsTest` is smaller still.

## The problem

`summit` missed both catch-ups on seed 1: 126.5 s against 45 after the keynote, and 59.9 s against 20 when the internet came back. Counting bytes by cell and sender showed three causes.

- **Too many bridges.** Every door heard its session's hub and the foyer's, so every session had a door as a bridge. Its one radio sent everything into both.
  A foyer carried 60 kB/s for 1.7 kB/s of talk, and its listeners heard more streams than they could follow.
- **A rush in a queue.** A bridge named an event when it queued it, up to 30 s before it sent it. Listeners took it for lost and asked. Phones on Wi-Fi saw that it had not come, and offered it.
  Then they took the bridge for a false one, and stepped in. Answers were still going out a minute later.
- **Catch-up waited to be asked for.** Naming it, waiting and asking took a session 4 to 8 s. Then one radio sent it, beside the live talk.

## Which pairs need a bridge

| Option | |
| --- | --- |
| Any chain of better bridges will do | Dropped on paper, as [before](relay.md): each slow cell in the chain costs a second |
| A bridge stays silent about what it has heard carried | Dropped on paper. One in two cells cannot tell in which it heard that |
| **A chain will do if it goes by Wi-Fi or the internet** | Chosen. It costs no time, and needs only one bit of a landmark: each end of the chain is within earshot anyway |

With that, a foyer took 13 kB/s and a session 5.0, from 8.7. The p90 on Bluetooth went from 2.2 s to 2.5, since there are fewer spare copies. Venues without Wi-Fi elect as before.

## The rush

Both designs were built. Seconds from the end of the rush until all had it, in the small venue:

| | Seed 1 | 2 | 3 |
| --- | --- | --- | --- |
| Before (a somewhat larger venue) | 68 | 73 | 57 |
| Fewer bridges alone (the same) | 61 | 50 | 52 |
| A queue that feeds the radio at its pace, room by room (`76e58e6`, removed in `964bab0`) | 37 | 40 | 41 |
| The same, with catch-up sent unasked | 26 | 33 | |
| **What overflows goes in parcels** | 21 | 25 | 21 |
| And with deputies | 24 | 25 | 21 |

An event costs about 310 bytes as live talk, with its frame, names and mixes, and about 200 in a parcel. Parcels also needed less code, since everyone already holds back while they flow.
Deputies did not shorten the last phone's wait, but on seed 1 nine in ten then had the rush within about 10 s in most sessions.

## The internet comes back

About 320 events, 54 kB, must go into 40 sessions. The gateways take 2 to 4 s to dial and fetch them.

| | Small venue | `summit`, seed 1 |
| --- | --- | --- |
| Named, and asked for | 19 to 24 s, for about 100 events | 59.9 s, with the rush still in the queues |
| Sent unasked | 15 to 17 s | 26.2 s |
| Nothing sent twice, and old talk made to give way | 15 s | 27.2 s, but 38 of 40 sessions within 20 s, from 30 |
| **Shared among deputies** | 13 to 14 s | **21.0 s, still a miss**; 17.1 to 18.4 s [on three fresh seeds](summit-first-design.md#summit-simulated) |

The wrong guess was that the small venue would show the whole. In `summit` much of the backlog came to the bridges as live talk, and took the air from the parcels.
Most likely Wi-Fi speakers had fetched it along its chains of parents; that was not traced.

**The last phone.** We logged why each late request had waited. It was not the sketches, of which 94% could be read. Once the parcels had ended, a phone
that lacked one event still waited its whole turn, 2 to 4 s in a cell of 70, as if all might ask the same. The last few events of a catch-up now take a quarter of a turn.
Seed 1 went from 20.8 to 14.2 s. On four seeds each, `rejoin` gained 0 to 3 s and `rejoin-bridge` 0 to 12 s; `keynote` and the airtime did not change.

## Fewer repair streams

- **Kept:** on Wi-Fi a bridge leaves what it brings from Bluetooth to the hub's stream. Repairs there fell from 2.3 to 1.0 kB/s in the small venue, and all bytes by a sixth.
- **Dropped:** a Bluetooth hub that spares its mixes for what a bridge carried. It saved 5% in a session. On one seed each, the p99 of `corridor` went from 11.5 to 12.6 s, and that of `faults` from 11.2 to 13.5.

## What is still weak

- The last phone is still some seconds behind the rest. It lacks an event or two, and learns of them only from a sketch.
- When the internet fails, doors step in only once a gateway has noticed, after 6.5 s.
- A hub that stands in a foyer and a session repeats everything, although both have feeders.
- On two fresh seeds of three a foyer took 15 kB/s from 10 to 80 s, against 6 on the third. Where we looked, doors were bridging for the first 35 s of talk. Probably hubs seem faint when talk begins; that was not traced.
- A bridge in two cells has no deputies.
