# Broadcasting a rush once

Figures are simulated. A pair such as "58.6 s, 3.94×" is the catch-up and the airtime of one seed. The steps were measured on the seeds named, while the design moved.

## The problem

In `keynote-hall`, 500 phones say 1,000 events, or 150 kB, in 10 s. Each hub's radio sends 12 kB/s, so with perfect coding the hall is level 7 s after the last word. Seeds 1 to 3 took 58.6, 57.7 and 93.7 s, at 3.9 to 5.2×.
A trace of every frame, by sender, item and second, showed the hubs' radios full for a minute. A hub parcelled only the talk that it heard itself. What came from the next hub it merely named, and its leaves then asked for that event by event.

`keynote` had also grown to 2.6×. A quarter of its air was 500 leaves asking by name for pieces of the home server's receipts, which are long, and which went plainly because fewer than four made no parcel.

## What each change gained

| Change | `keynote-hall` | `keynote` |
| --- | --- | --- |
| None | 1: 58.6 s, 3.94×; 3: 93.7 s, 5.20× | 1: 2.62×; 2: 2.69× |
| A hub parcels all of a rush, and leaves ask only their parent. Whatever is volunteered goes in a parcel. No piece mixes, and no sketches after a catch-up | 1: 34.3 s, 2.63×; 3: 87.7 s, 3.97× | 2: 1.96× |
| Weak links get a nearer hub. Top-ups are sized by the asker's rate. A leaf whose parent has finished may ask other hubs | 1: 61.5 s, 4.40×; 3: 26.0 s, 3.83× | 1: 2.28× |
| It may not | 1: 33.8 s, 3.94×; 2: 90.8 s, 5.08×; 4: 26.2 s, 5.70× | 1: 2.26×; 3: 2.31× |
| **Delivery rates from the shares' numbers** | 1: 12.2 s, 2.28×; 2: 49.5 s, 4.09×; 4: 11.6 s, 3.37× | |
| Home receipts wait for the ebb. A full index goes ahead of the queue | 6: 13.2 s, 2.87×; 7: 11.6 s, 2.22× | 1: 1.88×; 3: 1.92× |
| Hubs do not name weak hubs. New hubs in a still crowd replace each other sooner. Fewer spares in small parcels | 2: 13.2 s, 2.65×; 4: 11.8 s, 1.67× | |

## Wrong guesses

- **That the remaining shortages came from leaves with no good hub.** After the confidence bound, every leaf had a hub within 15 m. Yet leaves asked hubs that they heard 8% of the time, and each such request cost a parcel's 256 shares.
  A beacon counts frames modulo 256, and a hub in a rush sends 45 a second. A far leaf misses most beacons, so the count wrapped round or was rejected as a leap, the hub kept a good rate, and it became the parent. Shares are numbered, and now give the rate.
- **That a leaf could judge its link against the best that it hears.** One in the fringe hears nothing better, and within a minute took its own rate for the usual one. Leaves now report their rates in a byte of the beacon that was unused for them, which tells distance from a lossy hall.
- **That a higher fixed threshold would do.** A hub sends some 30 frames before the rush, and 500 leaves test it. A trial with 72% in place of 58% raised `keynote` to 3.7×. The bound allows for the number of frames and for runs of losses, and is widest where a mistake doubles the traffic.
- **That a beacon's count is exact.** It waited up to 2 s for a frame with room, while 90 others overtook it. At the end of the rush many leaves measured 70%, and five took office.
- **That leaves were the whole problem.** On seed 2 the two halves of the hall were joined only by links of 56% and 38%.
- **That the index could ride in spare room.** On a full radio it got only scraps of frames, some names waited for over a second, and every leaf asked for them at once: 0.3× in `keynote`.
- **That `Train` could go.** The standard scenarios do not miss it. But `rejoin` at 20 kbit/s took 205, 173 and 177 s at 8 to 10× without it, and 115, 109 and 109 s at 4.5 to 4.7× with it. It stays for as long as listings name deputies.

## What it costs

Nearer hubs are more hubs. A hall of 100 phones in 40 by 25 m went from a mean of 3.41× to 3.67× on six seeds, and its test failed at 5.08×. So few cannot make a rush that needs them, so links count as weak only in a crowd of over 100.

`real-phones` took 149 and 158 s on seeds 1 and 2, against 98 and 122 s, measured before `Train` was put back. Its backlog goes over connections, and its seeds range from 113 to 208 s, so this may be a draw. It was not traced.

The new draws showed an old fault. A hub that had missed a neighbour's resignation went on naming it, seemed to stand in a doorway, and so made another take office. A leaf now repeats its resignation to such a hub.

## The slowest hundredth of `crowd`

One pair in a hundred is missed by both the reader and the hub, and waits over 4 s for the author's second copy. So a p99 of 5 s leaves no room for any slow repair.

| Mixes for each row, at least | Leaves ask after 3 s, and authors repeat at the hub's next index | p99 | Airtime |
| --- | --- | --- | --- |
| As asked for, about 0.34 | no | 8.1, 8.1 | 2.24, 2.19 |
| 0.5 | no | 5.7 | 2.36 |
| 0.55 | yes | 5.1, 5.1 | 2.44, 2.45 |
| 0.7 | no | 4.9 | 2.62 |
| **0.75** | yes | 4.6, 5.2, 4.8, 4.5 | 2.51 to 2.59 |
| 1 | yes | 4.2 | 2.97 |

The wait is bought with air, within the promised 3×. `rejoin` pays the same, from 3.5× to 3.9×, and its p99 falls from 11 s to 6.5. Runs of four losses cost 2.9 to 3.0×, against 3.0 to 3.2×.

## Tails that were mended later

| Change | Gain |
| --- | --- |
| The talk that went live as the rush began is parcelled too. A leaf finishes a parcel that it has asked for, and afterwards asks its parent by name | `keynote-hall`, seeds 11 and 12: from 49 and 29 s to 27 and 12 s |
| A hub gives no notice in a heavy rush | Seed 13: from 57 s to 35 s, with other changes between |
| No shortcut is elected once a rush is heavy, and no weak link between hubs is dropped | Seed 15: 38 s before, 77 s with the first alone, and 37 s with both. No gain was shown |
| A bridge takes back a silent deputy's events at once, and asks each deputy three times | `HallsTest`'s long catch-up, on 27 seeds: a mean of 8.7 s against 9.7, and 12.9 s at worst against 13.3 |
| Deputies for what a gateway gets from the internet | None, so it was dropped |

## Sounding

A hub in a silent hall sent a dozen frames before the rush, too few to tell a link of 63% from one of 90%. Leaves kept far parents, and hubs took weak links for good ones. A new hub in a silent crowd of over 100 now sends three beacons a second for 30 s.

| `keynote-hall`'s rush, caught up in s | 11 | 12 | 13 | 14 | 16 | 18 | 19 | 20 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 11 | 11 | over 58 | 49 | 54 | 12 | 34 | 26 |
| With sounding | 10 | 13 | 38 | 16 | 54 | 13 | 12 | 13 |

On seed 13, three leaves moved to a hub that was elected during the rush, and asked for what had come before only when it had finished. On seed 16 a hub lost a whole parcel over a link of 75%, got it by name, and only named it to its leaves.

Three faults showed later.

- **Sounding while 500 phones switched on** measured the full channel and not the links. One leaf of `keynote` took office for that, and two hubs carried the rush at 3.6×. Sounding now waits until the crowd has stopped growing, and that seed takes 2.0×.
  The first guess, that a leaf had judged by too few frames, changed nothing on that seed. The guard against it stays, since by arithmetic one leaf in a thousand would.
- **A hub that had resigned unheard** stayed in a neighbour's table for a minute, and seemed to lead to the rest of the floor. So that neighbour stopped completing the parcels of its only true supplier, and a hall took 48 s. Only a hub that has sent repairs now counts, and that seed took 16 s.
- **A collapse,** whose causes [were found later](why-a-rush-collapsed.md). In two of about 25 runs the channel stayed full for as long as the run lasted, a minute after the rush, at 8 and 14×. In the one that was traced, the hubs found the channel congested 6 s into the rush, and 25 phones then took office.
  The hubs cut their parcels to a third, so authors got no receipts and repeated their talk at 25 kB/s, while connections named and pushed it too. That kept the channel full. The parcels should be the last to yield.

## Not reached

**`keynote-hall` does not hold 20 s on seven seeds of eight.** The last runs of seeds 1 to 8 took 11 to 15 s, but most of those had guided the work. With the pull merged in, seeds 11 to 17 took 27, 12, 35, 11, 37, 67 and 62 s, at 1.5 to 3.2×, on builds a few changes apart.
In the four misses that were traced, the election had not settled when the rush began, 70 s after the phones started. Either a corner had no near hub, or hubs were elected and resigned in the middle of it. On seeds 15 to 17, all but two to four phones were level within 20 s.
Those runs were before sounding. Left to try: keep a leaf with its first supplier until the rush is over; and let a weak leaf pull from a neighbour.


In `rejoin` the parcels are over after 13 s, and in `rejoin-bridge` after 49. The rest is rounds of comparing, after lost listings and requests, which this change does not touch.
