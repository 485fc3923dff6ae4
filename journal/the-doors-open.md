# The doors open

## The problem

When 140 phones came back in 35 s (`doors-open`), the newest talk took 59 s, for a limit of 45.
A trace showed 16 MB on the air in 80 s, where the pages need 4.2 MB. The middle of the hall was offered 1.3 times its channel, and each write there waited 7 s.

## What each change gained

These are single runs, cut to 110 or 130 s. One build differs by 10 s from seed to seed, so small differences say nothing.

| The newest talk's p90, in seconds | Seed 1 | Seeds 2, 3, 4 |
| --- | --- | --- |
| Before | 55 | |
| **A sweep waits for its page's gap to open** | **35** | 41 on seed 2 |
| And no checks through the tree in a crowd, and the page at once from the tree. Dropped later | | 44, 55, 48 |
| **A quiet room's page has 50 messages, and not 60,** in place of the last of those | | 39, 46, 35 |
| **A page with no holder in sight waits 4 s, and not 15,** among four that lack pages | | 36, 43, 37 |
| **A page is asked for in one request,** and the check of a page is only put off | | 36, 34, 35 |
| As kept: among eight, and with the checks as they were | | 39, 36, 35 |

The first was a bug. A page opens its gap with the next commit. In between, the sweep took the rest of the room for urgent, and fetched up to 70 more messages: about a fifth of all.

On whole runs the *last* phone then took 141 and 158 s, for a limit of 135. It stood in the middle, and backfill had forced its way after 30 s, before the jam had drained.
With a minute that was 73 and 158 s. With 24 s of patience for a holder near a jam, where a request itself takes 8 s to leave, the second was 95 s. A page of exactly 50 and the latest fell one short where a clock was slow, so it has two more.

In `late-arrival` a phone joins its rooms one after another, and the first join waited 10 s for the hold on sends. To follow the announcements signs nothing, so that is no longer held, and a connected holder is asked before the tree. Together those took one seed's median from 18.2 to 14.5 s, and its p90 from 21.0 to 20.3.

## What failed

| Tried | Result |
| --- | --- |
| Near a jam, a page waits 4 s | 42, 54, 44 for 44, 55, 48 |
| Or a random time of up to 12 s | 42, 42, 37 for 39, 46, 35. The air in the middle stayed as full |
| No check of a holder's page through the tree | No clear gain, and a stale page then stands until the backfill |
| Longer timeouts for all queries near a jam | 41, 37, 37 for 36, 34, 35 |
| Fewer greetings, with the page at once from the tree | No gain |
| Joining small writes | It was a wrong guess that this was missing: most bytes already go in full writes |

## The result

| The newest talk's p90: median (worst), on seeds from 8201 | Before | After | Limit | Goal |
| --- | --- | --- | --- | --- |
| `doors-open`, ten seeds | 58.9 (60.0) | 34.8 (42.7) | 45 | 30 |
| `overnight`, ten seeds | 17.6 (18.9) | 15.6 (16.6) | 25 | 12 |
| `late-arrival`, four seeds, cut at 260 s | 19.4 (21.1) | 16.1 (16.8) | 25 | 15 |

"Before" is from [other seeds](history-in-one-hop.md#what-it-gained). `real-phones` caught up in 42 s on its gate's seed, and in 80 s on one other.
On real processes, 18 phones came back to a hall of 28, one every 2 s. Their p90 was 14.5 s, and every promise held. That was one run, on cores that were 98% busy.

**On seed 8209 of `overnight` the last phone took 136 s, for a limit of 75.** Its page came through the tree, and two of the newest messages were shown only once the backfill had brought one more event.
A room that waits for its turn is not swept meanwhile. To ask for the page again at each new parent might mend that, and was not tried.

## Where the time goes

One traced run of each, on seed 8201. The floor counts each phone's newest 50 messages in each room, deflated and framed, sent once from the nearest holder. It is the time for which those fill the busiest spot's channel.

| Seconds | `overnight` | `doors-open` |
| --- | --- | --- |
| The phones arrive over | 139 | 35 |
| The air's floor, for all pages | 20 | 20 |
| One phone's floor: a start, one dial, and 30 kB on one link | 7 | 7 |
| A phone's own wait: half, nine tenths, the last | 12.1, 15.5, 28.0 | 18.7, 34.4, 69.1 |
| From the first arrival until half, nine tenths and all are done | 81, 137, 153 | 40, 55, 90 |

Each tenth of a second of a phone's wait was given to the first of these that held. The figures are means.

| Seconds, for all (and the last tenth) | `overnight` | `doors-open` |
| --- | --- | --- |
| Starting | 0.7 (0.7) | 0.7 (0.7) |
| Receiving a page's events | 4.0 (4.9) | 6.6 (11.6) |
| Waiting for the answer to a query | 2.8 (5.4) | 6.2 (17.2) |
| Dialling, with nothing else under way | 3.7 (6.1) | 6.6 (8.7) |
| Waiting for a holder to appear, or between tries | 1.0 (1.1) | 1.7 (5.0) |

**Why the last are last.** In `overnight`, 43 of the 50 slowest rooms came through the tree, after failed dials or with no holder in sight. The air is not the limit there.
In `doors-open`, the slowest had no holder in range and had to cross the jam, or had a holder and still waited 30 s for it, as phones inside the jam do. Of 420 rooms, 79 have no holder in range that was there before.

## What is left

The goals of 30 and 12 s are missed. Relayed pages, the talk and enrolments that relays pass on, and greetings are still about half of the air in the jam.
Holders that call the phone would let dials run side by side, but level phones scan only a tenth of the time. That was not built, and joins still do not go last on Bluetooth.
