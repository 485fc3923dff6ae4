# History yields to talk on Bluetooth connections

## The questions for a machine of 32 cores

Which bytes have made `summit-links` slower since `7b257e14`, and what does each change below gain, on three seeds? One hall takes 7 GB and the whole scenario 16 GB, so they do not fit a shared machine of 8 cores. The first answer is in [xg3](bugs/xg3-summit-on-connections-is-slower.md).

## The method, and the limit

All figures are simulated, in virtual time. The scenario is one cell of `summit-links`: 70 phones with about six connections each, of which 20 are also on Wi-Fi. In a rush, 500 people join a room that has 2,500 signed members, and post. Fifty of them sit in the cell. Times count from the rush's end, and "a, b, c" are seeds 1, 2 and 3. A trace counted each frame's bytes by kind.

The channel carries 125 kB/s, which leaves 102 kB/s for events. With no broadcast each phone needs its own copy. So the rush needs 128 s of a perfect channel, and the whole room 426 s. A new draw alone moves the last phone by 30 s or more.

## What each change gains

| Changes | Bluetooth's p90 before the rush, s (limit 10) | All messages shown, s (limit 240) | The last phone whole, s |
| --- | --- | --- | --- |
| None, at `64051ad4` | 49.3, 84.1, 11.8 | 741, 695, 725 | 815, 769, 799 |
| 1 alone | 4.8, 4.8, 8.2 | 609, 568, 662 | 806, 730, 700 |
| 2 alone | 9.0, 48.9, 10.7 | 591, 599, 551 | 714, 657, 667 |
| 1 and 2 | 4.0, 4.6, 4.7 | 419, 429, 416 | 613, 583, 597 |
| 1 to 3 | 5.5, 6.1, 6.5 | 362, 347, 360 | 589, 552, 574 |
| 1 to 5, and the fix of xg3 | 4.8, 4.4, 4.4 | 242, 266, 281 | 631, 568, 602 |
| Those and 6 | 4.7, 5.9, 5.8 | 215, 220, 252 | 609, 562, 589 |
| As committed, with 2 and 3 narrowed as below | 4.3, 5.5, 4.3 | 251, 233, 267 | Not traced |

Only 1 and 2 were run alone in that cell. The gains of 3 and 6 are those between two rows, and 4 was never run by itself. The whole of `summit-links`, on its own seed and in one run, now has a p90 of 12.7 s, for 43.9 s at `7b257e14`. It ends with 244 views behind, for 666.

1. **Other rooms' past is not passed on in a large venue** (`Mesh`). A well mends its store over Wi-Fi, and named all of that to its peers as owed. That filled every cell from the start. Only a radio that sighted a dense crowd held it back, which one with fixed links never does.
2. **A join is named with its signer's enrolment** (`PeerSendQueue`), a room's listings always name their needs (`Sweep`), and an enrolment that is still queued is not queued again (`FetchServer`). Joins came as orphans, and their enrolments then went as talk, often twice.
3. **A backlog is a shortage of air** (`Lane`). Catch-up keeps too short a queue for the channel to count as full, so spare copies and tallies went on.
4. **A lost frame of catch-up is repeated before fresh catch-up** (`ConnectionSender`). Behind a long page, up to 499 frames had stayed unacknowledged.
5. **A newcomer fetches the last half hour first, by pages, and the rest waits** for as long again (`RoomSweep`, `HistoryTurn`). Before, the window was widened only after each 512 events of backfill, most of which were silent members' joins. By itself, in `CrowdedCellTest`, the last message is shown 42 to 46 s after the joins, for 88 to 103.
6. **Other rooms' history is not passed on in any venue** (`Mesh`). The first change acts only once a phone knows of 2,000 events. In a cell whose phones start with small stores, this takes the p90 from 39.5, 13.1 and 22.7 s to 3.6, 6.7 and 5.7.

## What failed

| Tried | Result |
| --- | --- |
| Closing the gap of 1 at the receiver: naming others' past as plain catch-up, which the appetite limits | With small stores the p90 stayed at 32.6, 14.1 and 11.6 s, since such a phone takes all that is named. Change 6 closes it at the sender |
| Learning the venue's size from every digest on Wi-Fi | The same records on three seeds, and no gain with small stores |
| History waits until the channel's queue is short | The queue that the stamps show was mostly zero on a full channel, once its jitter was taken off. Its raw mean is about 110 ms on an idle one and 200 to 300 on a full one, and some phones took that for calm a minute early. It gave 240, 262 and 250 s, which is no better than the rule that measures nothing |
| Comparing the last half hour first, and asking for pages afterwards | 347, 267 and 369 s. The rush was listed twice, and the page came last |
| Pages and that comparison at once | No better than one after the other |
| Change 3 in small venues too | Ten phones with air to spare were shown their last message after 17 s on average, for 12, on eight seeds. `StrainedConnectionsTest` caught it |
| Change 2 on every lossy connection | In `StrangersTest`, a tree of nine phones, seed 2042 then caught up after 554 s, for 240. Sixty other seeds held, both with it and without. The wait was not traced, so it may be a rare fault that any new draw can meet. The change gains only in a crowd, and now acts only there |

## What stands in the way

- The rush itself takes about 180 s of a full channel, where 128 s would do. Frames' headers take 14% of the air, repeats 12%, and answers to queries 5%. Frames of events hold 193 bytes of 264.
- The last phones come 20 to 70 s after that. Either their parent has had a small share of the channel, or their second page, which only a server can give, has taken 20 to 45 s on an idle channel. That wait is not traced.
- Some rooms of the whole scenario still have most of their talk late before the rush, with 11% in time at worst. That is not traced.
- The limit of 240 s is met on some seeds only. In the whole of `summit-links`, the newcomers cannot be whole by the scenario's end, which needs 97% of a perfect channel.
- While a cell starts with no parents, and again once it is silent, its phones flood it with searches for invitations: about 12,000 frames at the start.
