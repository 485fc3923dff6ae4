# KB20. Among phones that hold only their own rooms, latecomers wait minutes for the newest talk

- **Status:** partly fixed
- **Found by:** a developer, while simulating the largest venue
- **Test:** `AcceptanceTest` (`small-rooms`, `late-arrival`, `overnight`, and `doors-open` with a known miss)
- **Cost:** in a dense crowd with a server in reach, cargo waits for one more offer, 15 s or more, before a neighbour fetches it
- **Known issue:** When four phones a second come back to a hall with only Bluetooth, the slowest tenth wait about 50 s for the newest talk, and new talk can take half a minute meanwhile. Nothing is lost.

**How it showed.** The newest talk took 80 to 222 s, posts were refused, and views differed at the end.

**Causes that are mended.** The largest was [dg2](dg2-receipt-copies-the-room.md). Two more showed in a count of why each event was stored, in `small-rooms`:

- Phones that have just started do not know that they are partial, and swap old events. Each one was then passed up the tree and named to peers. In a dense crowd it no longer is.
- Those events became cargo, and each hop fetched them on their way to a gateway that had them. A hop now asks for the server's receipts first.

| `small-rooms`, seed 2027010901, one run each | p90 in the first 108 s, in seconds |
| --- | --- |
| With dg2 mended | 29.6 |
| And the first | 18.6 |
| And both | 9.7 |

On seed 1 that still left 10.3 s. Each hop of a tree lacked the author's enrolment, and waited a round trip for it. A node that has just had to get one now sends it on ahead of the talk, which gave 6.0 s.

**What is left.** In `overnight`, nearly all that is stored after the start is of the phones' own rooms. Every page and all backfill now cross several hops from one gateway, and fill its air for minutes. No fix was tried.
Backfill takes about twice as many events as the pages do while others still wait for theirs, so holding it back is the first thing to try.
But the floor is full for 210 s, and the scenario allows only 200 s after the last start to catch up, so the copies would have to become fewer too.

On [three new seeds](../scenarios-on-new-seeds.md) both scenarios missed, and no post was refused. One run of `overnight` ended with a phone still fetching a room.
That phone got about 20 frames of events in two minutes from a jammed parent, and then none for a minute and a half. On the empty floor afterwards it still got under ten a second, which was not traced.

With [RG18](rg18-a-parent-at-the-edge-of-range.md) mended, `overnight` ended with equal views on that seed, 9103, and on the new seed 9401. Nothing was aimed at it, so that may be chance.
Both still miss: the newest talk had a p90 of 187 and 154 s, new talk of 85 and 61 s, and the hall caught up in 203 and 168 s.

A lead from reading the code, which no run has confirmed: stamps wrap round in 8.2 s, so `OneWayDelay` takes a frame that is 5.1 to 8.2 s late for an early one, and lowers its base.
Prompt frames then seem up to 3 s late, for up to three minutes. That would hold a relay's rate down on an empty floor, and could make `LagDetector` avoid a peer that has recovered.

Since then [history crosses one hop](../history-in-one-hop.md). What is left is `doors-open`, where the pages alone jam the middle of the hall.
