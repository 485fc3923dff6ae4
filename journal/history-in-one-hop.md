# History in one hop

## The problem

A phone that was behind asked through the tree. Its pages and backfill came from the gateway's corner through the middle of the hall, 2.8 hops on average, and queues grew to 19 s.
Yet a phone that holds the room is nearly always in range: for 381 of 420 wanted rooms in `overnight`. [The manual](../docs/holders.md) has the rules that came of this.

## What it gained

Whole runs on seeds 7201 to 7203, with no rate control on connections. The baseline is [that of the honest lab](an-honest-lab.md#the-baseline), on other seeds and with the rate control.

| Median (worst), in seconds | Before | With holders | Limit | Goal |
| --- | --- | --- | --- | --- |
| `overnight`, the newest talk's p90 | 156 (166) | 17.6 (18.9) | 25 | 12 |
| `late-arrival`, the same | 84 (96) | 19.4 (21.1) | 25 | 15 |
| `doors-open`, the same | 217 (232) | **58.9 (60.0)** | 45 | 30 |
| `real-phones`, catch-up | 223 (235) | 67.2 (75.0) | 90 | 45 |

The first three rows are from before the last two changes below. After them, one seed of each gave 16.8, 21.1 and 60.2 s, where it had given 16.8, 21.1 and 60.0. Every run ended with equal views and no refusal.
On real processes, six phones that came back to a hall of 18 had the newest talk within 13 s. That was one run, on an overloaded machine, with nothing to compare it to.
 A build that waited two minutes for a jam gave 45.8, 58.4 and 41.0 s in `doors-open`.

**`real-phones` owes little to holders.** With the rate control on it took 215 and 236 s with them, on one seed. Without the rate control they at first made it slower.
New talk cites into the gaps, so while history waited, 372 earlier pages went through the tree to tie loose ends, and kept up the jam that history was waiting out. These seeds were also used to choose the mend.

| Catch-up, in seconds | 7201 | 7202 | 7203 |
| --- | --- | --- | --- |
| No holders and no turns | 68 | | 78 |
| Holders and turns | 101 | 77 | 109 |
| Holders, and no turns at all | 98 | | |
| No turns for a phone that wants an earlier page | 87 | | 86 |
| It waits for no holder either, and a holder's backfill does not wait for its pages | 75 | 67 | 54 |

## The floor

A dial takes 2.8 s on average and fails three times in ten, so a connection takes 4 s, and a radio has one dial under way. A start and a first look take 1.4 s, and a page 1.7 s.
A phone that needs three holders therefore waits 15 s on average. It does better only where one holder has two rooms, or the tree brings a page meanwhile. The median in `overnight` is at that floor, and a p90 of 12 s is below it.
The next step would be to have holders call the phone, which would let the dials run side by side. That was not tried.

In `doors-open` the pages are 7 MB. With framing, repeats and queries that is about 45 s of the 250 kB a second that the whole hall carried.

## What was tried, in order

Each row adds to the one above. These are single runs, on seeds 7101 to 7103, with a trace compiled in. Two seeds of one build differed by up to 19 s in `doors-open`, so small differences say nothing.
From the third row on the runs were cut to 125 to 170 s, and the rate control of connections was off. From the fourth to the ninth, a mistake held back the backfill of about half the phones for two minutes: see below.

| The newest talk's p90, in seconds | `overnight` | `doors-open` |
| --- | --- | --- |
| Through the tree ([the baseline](an-honest-lab.md#the-baseline), other seeds) | 156 | 217 |
| Names come through the tree, and the orders go to a holder | 23 | 98 |
| Backfill begins only among fewer than ten who fetch, and pages wait less for a dial | 19 | 79 |
| A busy tone stops backfill instead, and a holder is asked directly | 27 | 107 |
| What a page leaves without opening a window is urgent, and the mesh dials less | 19 | 60 |
| Only direct rounds, with the page first; phones offer a page before they have the rest | 19 | 53, 68 |
| A holder takes a slow page over from the tree | 18 | 54, 56, 50 |
| In a crowd a page waits 15 s even with no holder in sight | 22 | 42, 53, 42 |
| A holder's page is checked through the tree | | 51, 54 |
| The mistake is mended | 21 | 68 |
| Backfill also waits for six who lack pages; for three | | 54; 48 |

**Names from a keeper and only the bytes from a holder** was the first design, since a holder then needs no trust at all. [Its patch](history-in-one-hop-diverted-orders.patch) is the last state of `pull/` in that form, with the experiment's switches.
It kept the limits of `overnight` and `late-arrival` (20 s). In `doors-open` the tree itself fails: five phones in the middle have queues of 10 s, and every query that passes one of them times out. Holding orders back also took more code than ending a round.

**Pages that take turns** made things worse. With the busy tone holding pages for up to 10 s the p90 stayed at 60 s, and with 30 s it was 87 and 89. The tone takes two seconds to be heard, and a page is over in two.

**Counting who fetches** does not protect the middle. A phone at the edge sights a quarter of the hall, so ten in its sight are forty in all. Only the jammed phone knows, and its advertisement reaches just those who jam it.

**Waiting for a holder where few are behind** costs time: `overnight` took 28 s with the rate control on, when seven who lacked anything counted as a crowd. So only those who lack pages count for pages.

**Wrong guesses.**
- That whatever follows a page is backfill. A page that skips under 20 messages opens no window, and nothing shows until the rest has come. Holding that back cost such rooms up to a minute.
- That a holder may be asked as any peer is. In a jam it doubted itself, passed the query up the tree, and the answer came from a dead end.
- That a clock starts at zero. The first turn was due at 0, and the lab's steady clocks begin anywhere, so half the phones waited out the two minutes. It showed only as a slow catch-up in empty air, in a trial with twelve rooms.
- That traffic shows which connection is busy. A full holder hung up on callers in their first second. The greeting now says that its sender is catching up.

## The advertisement

It had no byte to spare. The phone's number and the mesh's name went from 32 bits to 24, and the tag from 32 to 14.

| Option | |
| --- | --- |
| A Bloom filter of all rooms | 48 bits for twelve rooms are wrong 15 times in 100, so most dials would be in vain. Not built |
| Four fingerprints of 12 bits, in turns | Kept. One is wrong once in a thousand. In a hall of 120 with twelve rooms each of 100, the newest talk's p90 was 18 s, on one seed |
| A second advertisement | It halves the rate of both. Not built |
| Keyed fingerprints in a plain advertisement | The phone's number could already be followed all day. Not built |
| A new number every few minutes | Each phone would count twice among those in range. Not built |
| A short tag as the IV, as for frames | Keystreams would recur within minutes in a crowd. Not built |
| Enciphering all 15 bytes as one block | Kept. It also keeps strangers from making up presences, though they can replay them |

A newcomer knows only a room's id, so whoever has a badge can test for a public room. The lab's badges have no frame key, so only the tests of `node` run the cipher.

## What went

`SourceDiscovery` asked each peer for its count and shared out the orders. `RelayCache` and `CatchUpDelegation` [are still needed](what-the-pull-needs.md).
