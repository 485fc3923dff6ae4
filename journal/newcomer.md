# A new phone after three days

**Problem.** Catch-up went by the clock, oldest first, after all 3,000 enrolments. So the newest talk came last. `harbor bench newcomer` showed more than that
(three seeds on each kind of link, at 9554f4f; [the figures](#the-figures-then)):

- The first post took 2 to 15 minutes, and the newest talk an hour or two.
- On a broadcast link the whole took 2.5× its link time, and once never ended.
- For up to 215 s the phone lacked events and did not say "catching up".

**What talk needs is much.** A message needs its author's whole chain in the room, and what each reply in it answers. The newest 199 messages of four rooms
need 55,008 of the 200,000 events: 12 minutes of the link. No order can beat that. Only a change to what an event needs could.

## Options

| | Result |
| --- | --- |
| List the newest first, and follow needs by asking | Not built. It takes a round trip for each link of a chain, and the busiest has thousands |
| List one room at a time | Not built. An announcements room has 3,000 joins and enrolments that its few messages do not need |
| A guide names the needs in order, beside reconciliation, and stragglers are hurried | Worse than nothing at 20,000 events: talk after 200 to 911 s, against 358 to 375. Listings, offers and hurried requests filled the link. That run also had a bug which hid the plenary's setting |
| **The same, with the lane left to the tour while it brings events** | 1.1× at 200,000 events |
| The tour brings the rest too | Not built. It would use one neighbour where there may be eight |

A guide names, and does not push. That costs 4 bytes an event each way, but a restored phone gets nothing twice, and parcels and their repair are used as they are.

## What went wrong on the way

- **Asking again for what was only late.** A page counted as lost once a later one had come. But a parcel that fell short, an enrolment that came out of turn and a page that
  was itself asked for again all look like that. A third of the events went twice. `Errands` now rules those out.
- **"The pacer overshoots."** It does, from 12.5 to 16 kB/s, and that was my first guess for the waste. With gentler probing the whole took 1.13 to 1.33× against 1.15 to 1.26× (40,000 events, eight runs). It was left alone.
- **The asker slowed itself to 1 kB/s.** Its pongs came late through the sender's queue. Its requests then piled up, and the catch-up stopped. A neighbour's backlog is no longer a reason to slow down.
- **Listings began at the start.** A node that held 30,000 of 40,000 was told the first 2,400 again and again, and never got further. It now gets digests first (`HalfWayTest`).
- **A digest of a part replaced that of the whole,** and the node forgot that it was behind. Both are kept now.
- **A count was forgotten after two minutes,** though its speaker gives no new one while it serves. When the last order had come, the phone called itself whole with some thirty events missing:
  for 1.6 s on one seed, and later for 38 s on another. Each parcel with news now upholds its sender's count, until a comparison of the whole says otherwise (`LongCatchUpTest`).
  That mended the 38 s. Another 0.9 s had a second cause: the count of a part that held the whole gap displaced that of the whole, and was displaced in turn by a part that lacked nothing.
- **In a crowd the tour did harm.** With 4,000 events in a hall of 60, one new phone had all after 114 s against 33, and 40 who came back after 115 s against 28: one radio did the work of eight.
  There a tour now gives only the directory, unless 24,000 events are missing. That gives 44 s and 34 s, and 33 s against 41 for ten new phones (one seed each).
- **Two holes that the story tests found.** A wiped phone took the lane for a tour that nobody had answered. And a host let a guest fork its chain between two attempts to fetch a known gap: that one was older, and a shift in timing showed it.

## The figures then

These are of the first design of sync, with link times of 734 s and 2,659 s. [Today's](figures-of-earlier-builds.md#a-new-phone) are much the same.

| Seeds 1 to 3 | Limit | Unicast, before (9554f4f) | Now | Broadcast, before | Now |
| --- | --- | --- | --- | --- | --- |
| Posted | 20 s | 413 to 923 s | 10.6 s | 123 to 225 s | 10.5 to 13.1 s |
| The newest talk, in link times | 1.5 | 4.8 to 5.1 | 1.08 to 1.09 | 9.0, 9.7, never | 1.10 to 1.13 |
| Everything, in link times | 1.5 | 1.34 to 1.42 | 1.16 to 1.24 | 2.5, 2.7, never | 1.36 to 1.42 |
| Behind without saying so | 0 s | up to 3 s | 0 s | 104 to 215 s | 0 s |

"Now" is the commit that gave `LongCatchUpTest` its third case, and "never" is not within five link times. The hold on sends is 9.5 s of the time to post.

The start costs about 20 s whatever is needed, so talk that needs only 27 s of the link takes 1.7 to 2.1× that.
Each loss of the post costs 5 s: of 200 runs at 20,000 events one took 21.4 s.

## Left

- The last 1% of the rest is slow: scattered gaps are found by ranges, where sketches would do. It takes 5 to 15 minutes of the 55.
- A tour in a crowd with more than 24,000 events missing, and one over several links at once, were not measured.
- Rooms that a gateway's guests are in get no priority.
