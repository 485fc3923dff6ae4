# One queue for each radio

Wi-Fi connections have since left this queue for [windows](windows-for-connections.md).

Connections had three ways to send a backlog, several controllers, and branches for lossy links all through `mesh/`. Now a lane makes every connection reliable, a radio has one queue, and a backlog is only named and then pulled. [The rules](../docs/connections.md) are documented apart.

**The code did not shrink.** The aim was 2,500 lines less in `lane/` and `mesh/`. Nine classes went, but retransmission and compression took their place, and the two packages kept their 7,900 lines. Broadcasts and streams still have controllers of their own, and headers are no smaller.

## Figures

Simulated, on seed 1 unless a range is given. "After" includes the later steps by which phones get only what concerns them, and stores are compared by the pull.

| Scenario | Before | After, without compression | After | Aim |
| --- | --- | --- | --- | --- |
| `real-phones`: catch-up; airtime; p90 | 114 s; 2.66x; 1.6 s | 150 s; 2.42x; 1.2 s | **61 s; 2.07x**; 1.1 s | 55 s; 2.0x |
| `packed` | 126 s; 1.88x; 8.7 s | 103 s; 1.83x; 8.8 s | 73 s; 1.49x; 8.1 s | 90 s; 1.7x |
| `changeover`: p99; airtime | 23 s; 1.66x | | **24 s; 1.37x** | 12 s; 1.3x |
| `guest-wifi`: catch-up | 1.9 s | | 1.3 s | 2 s |
| `BasinTest`'s rush, 35 runs after | 99 s | | 23 to 67 s | 100 s |

So compression is over half of the gain in catch-up, and all of it in `real-phones`. That figure is unsteady: nearby builds took between 44 and 167 s.
In `changeover`, the late messages were those of walkers with pocketed phones, who wait for a comparison.

Twenty phones on 80 kbit/s keep half their best rate of delivery at twice the capacity (`OverloadedConnectionsTest`). At ten times all arrives and the air falls quiet, but the rate **dips below half**: a backlog comes out of order, and is shown in bursts.

## What each choice gained

| Choice | With | Without |
| --- | --- | --- |
| Backfill has a rate of its own | Other rooms' p90 in the rush: 7 to 10 s | 17 to 25 s |
| Only a peer with little waiting skips the rate | Ten times the capacity drains in 300 s | 578 s |
| A calm room's few late events are fetched as talk | p99 in the rush: 12 to 17 s | 15 to 23 s |
| 32 frames of talk queue before any is named | `packed`: 80 s, 1.60x | 88 s, 1.68x |
| After an overflow, backfill hastens back to half of what it had sent | Talk after a burst, worst p90 of 8 seeds: 5.2 s | 23 s |
| Cuts that jitter caused are undone from both rates together | Catch-up under jitter: 14 s | 65 s |

## Tried and dropped

- Plain events in place of parcels, on a lone lossy link: 2.2 to 2.6 times the link's time.
- No waiting for a frame to fill: Wi-Fi at 16 kbit/s collapsed.
- A higher target delay for talk than for backfill: the rates swung, and nothing was gained. So one radio's backfill does not yield to another's paced talk, and three cases of `RateControllerTest` are expected to fail.
- Letting a rate for talk that was cut to its floor recover while others keep the channel full. In one run of `overnight`, the last phone had its pages in 63 s instead of 85. But other rooms' p90 in the rush rose on one seed from 9.7 to 10.5 s. **So a relay can still be slow for a minute.** A floor that grows with the peers waiting looked better on 15 seeds, and is left to try.

## Found in review

A second reader noted that the tests with lying peers modelled the sender. With whole lanes (`FalseStampsTest`), two bugs showed.

- A Wi-Fi peer that became exempt from the radio's rate fell back on a pace that had never been tested, and overran the channel. It now starts low.
- Repeats were paid from the budget for answers, which grows only with the events held. A few megabytes of files on a lossy connection would have used it up: 6,412 of 20,000 frames came. Each new frame now pays for half a repeat.

## Mended on the way

- In a crowd that relies on its tree, a newcomer listens to broadcasts for a few seconds, and everyone dialled it as a shortcut: 670 to 736 connections in `CrowdTest`'s turnover. Radios that cannot broadcast no longer do, which gives 641 to 681. With all radios it was 565 to 620, but that changes other venues, and there was no time to measure them.
  That was tried later ([the patch](one-queue-no-shortcuts.patch)), when a seed of the crowd in which half broadcast had drifted to 704, for a limit of 700. Two seeds fell from 636 and 704 to 611 and 556. **But it broke two other tests, and was dropped.**
  Two of `FerryTest`'s groups with a Wi-Fi of their own ended without 1 and 200 messages, and one of `BusyVenueTest`'s 400 seeds with a phone behind. All three hold without it. In that seed, a phone waited 14 s for two events from a neighbour that had ordered them from it. Whether a cut-off group needs those dials, or only had a lucky draw, was not traced.
- A peer that had already proved its badge was sent an enrolment after two lost challenges. It now takes four. One idle hall went from 996 to 854 bytes a second.
