# One trunk, checked by signed beats

**The problem.** With [a route](a-route-to-a-server.md) the two halves of an outage caught up, but the phones paid 21.6 MB of mobile data in `uplink`, where the floor is 1.5 MB. Of 100 phones, 72 each paid for more than all the talk.
Every pair of neighbours from the two networks could become a crossing, and a crossing carries everything. And nothing was signed, so a liar who claimed a stream and denied every difference kept the route.

## The options

| Option | Verdict |
| --- | --- |
| A bit in each `Stand` that marks the trunk | The first prototype. Anyone could set it, and nothing checks the far end |
| Servers sign a beat, and every node follows fresh beats all the time | Not built. By estimate, 120 bytes on each of 1,000 connections every 10 s is 12 kB/s, which doubles the idle air of this floor. A liar beside any honest node can also relay fresh beats and carry nothing |
| The server pushes beats down a trunk, and each hop times its next | Not built. Freshness then rests on clocks, and each hop needs a timer that suits the rest of the way |
| **The gateway signs a request, and the server signs the answer** | Chosen. The request opens the trunk, its serial makes the beat fresh, and only the gateway has timers. A venue whose lines work pays nothing |

**A beat has a digest.** A bare beat shows only that something answers. The range stays fixed while the two stores differ, so any change of either digest is progress, and ten seconds of none is a way that withholds.

**Gateways share a trunk** by deferring to the lowest badge on their Wi-Fi. To make a working trunk cheaper in the metric would let two gateways prefer each other. A gateway with no line answers only higher badges, so a liar cannot have two vouch for each other.

**Which crossings go.** The Wi-Fi's side must know that its network has a gateway. A `Stand` has no spare bit, so the network's name is odd in that case. Only a partial phone in a dense crowd declines, since its gateway has then surely met one, and builds a trunk.

## What each step gained

This is `uplink` on seed 1, simulated, with one run for each line. The limit is 2.99 MB.

| Step | All phones |
| --- | --- |
| The route alone | 21.64 MB |
| The trunk in place of the crossings; partial phones subscribe at once; streams rest | 4.19 MB |
| No hastened sweeps on a stream; its summaries once a minute, and no burst of eight at its start; a toll on wells that pay; the first fault below mended | 3.07 MB |
| Rooms compared every three minutes on a stream | 2.93 MB |

The changes within a line were not measured apart. Of the 4.19 MB, 1.75 was talk, 0.83 sweeps, about 0.6 each summaries and pings, and 0.24 handshakes. The handshake was not touched.
In the quiet after the talk a phone's stream costs about 21 bytes a second, where it cost 105.

These are runs of the finished step, one for each line. Each kept every promise.

| | Seed | Caught up after 100 s, for 30 | All phones | Twice the floor | Busiest phone |
| --- | --- | --- | --- | --- | --- |
| `uplink` | 13 | 3.1 s | 2.84 MB | 2.99 MB | 130 kB |
| `uplink-far` | 12 | 10.5 s | 2.91 MB | 3.11 MB | 135 kB |
| | 14 | 1.5 s | 2.71 MB | 3.01 MB | 135 kB |
| | 15 | 4.7 s | 2.73 MB | 2.91 MB | 140 kB |
| `uplink-pooled` | 11 | 1.5 s | 3.01 MB | 3.26 MB | |
| | 14 | 1.2 s | 2.77 MB | 3.01 MB | |
| | 15 | 5.4 s | 2.75 MB | 2.91 MB | |

On real processes, on a busy machine, three phones with mobile data were two and three hops from two gateways. One was frozen, and the other two were killed 5 s before it woke. No message then waited over 11.1 s. With a liar on the gateways' Wi-Fi, none waited over 4 s once a phone was online.
So few radios keep their crossings, so those runs show the route, the beats and the sweeps.

## Mobile data on real processes

    ./harbor bench split s --seed 601

Four phones have mobile data, and 20 messages a second are said by browsers on both sides. One copy with its headers is about 320 bytes. The phones paid two to three times that, and all of them paid. A log of every frame showed three causes.

| What was seen | Cause | Mend |
| --- | --- | --- |
| Phones off the trunk each fetched half of the home server's talk | A home server with no gateway wants custody for its guests' messages, and asked a new random stream at each try. Each phone then fetched a deposit | It asks the trunk's phone, which has them anyway |
| The trunk passed through all four phones in three seconds | Each was named the last 30 s, which is 450 events, and was charged for all, though the home server had them and few crossed. That was a whole turn | An event counts when it leaves on the stream |
| A phone that took its turn sent up to 200 events that were home already | The same naming | None after a way that was proved and still leads home |

| Bytes for each message | The uplink fails | The busiest phone dies |
| --- | --- | --- |
| Before: seed 501, and seed 601 twice | 1,030, 615, 733 | 801, 861, 669 |
| All three mends: seeds 601, 602, 603 | 598, 562, 490 | 560, 513, 611 |
| The same on a quiet machine: seeds 1248, 1249 | 589, **738** | 476, 484 |

That is 1.5 to 1.9 copies, and 2.3 in one stage of the ten. The machine was busy for the first two rows, and the mends were not measured apart. No message waited over 17 s, before or after.
What is left is mostly the 6 s in which two trunks overlap, since a first turn lasts only 18 s at this rate, and the deposits of the seconds before there is a trunk.

**Naming nothing to any new trunk failed.** It cost as little, but on one seed of two the outage's first messages took 41 s. The gateway's first sweep went into a stream that was dying, and the next came 30 s later, as it does on a channel that seems full.

## What went wrong on the way

| What was seen | Cause | Mend |
| --- | --- | --- |
| A gateway blamed a way every 50 ms | `since(NEVER)` overflows where the steady clock is negative | The times are compared directly |
| A message took 96 s to reach the trunk's own phone | The phone had relayed it for the gateway's sweep without keeping it, and the server then took it to hold it. Frequent sweeps had hidden that | A hop keeps what is of its subtree's rooms |
| A message that was sent as its phone changed networks took 51 s | It went into the dead Wi-Fi, and the first sweep on the stream took it for talk on its way | A new stream is named the last 30 s of talk |
| Talk stood for 19 s when a hop left the Wi-Fi | The way was changed after 5 s, but a sweep on the old one had yet to time out | Such a sweep is dropped. On that seed 3 waits were over 12 s, and not 279 |
| Two gateways on one Wi-Fi each had a trunk for five minutes | Most likely one had not heard a summary of the other's, by which it knew a server | It goes by the enrolment |
| A liar kept the route for 33 s | The guess was that it had drawn all the neighbours' routes, so all equal ways are now blamed together. That was not the cause, and its gain was not measured. The liar had answered before the gateway searched, so nobody honest had been asked | A route that has failed spreads as a search does |
| It still kept it for 20 s | Each blame worsened the route, and began the hold-down anew | A hold-down always ends |
| It took the route back at each pardon | Its offer was the best again | It stays a last resort |

With those, a liar on the gateways' own Wi-Fi is left after 8 to 9 s, on two seeds.

## What is left

- The guesses at who leads to a server (`reachesNetwork`, `leadsToServer`, `isInServersTree`, `slowWayToServer`) all remain, and so do N122, KB7 and KB11. They are asked at every phone in every venue, so only standing beats could replace them.
- Crossings to the internet remain on a Wi-Fi with multicast, and among fewer than 16 radios. Phones there pay as before, up to their cap.
- A liar who passes beats and lets an event through every ten seconds is not blamed. One who is on a trunk can pass a fresh blame on to honest hops. On a broadcast link a liar sheds its penalty with a new name.
- An old request that is replayed opens a trunk to its replayer, as a child's subscription to everything does. The cap bounds both. A fresh one that is replayed first can make an honest way seem silent.
- Two stores that stay apart for good are swept every 4 s. Those queries are not counted, though the beats beside them are.
- A gateway whose stream passes only small packets builds no trunk.
- A phone with only Bluetooth can miss a message while its neighbours change networks. On seed 11 of `uplink-far` one waited 34 s, and the catch-up took 25.8 s of the 30. It was not traced.
- A home server that has lost its disk is filled slowly over a trunk: 4,500 events took over 210 s.
- A phone cannot tell mobile data from a free line, so the cap holds on both.
- A resting stream notices a stall after up to 20 s, where it took 6.5. That is also how long its phone may take to move to another home server.
