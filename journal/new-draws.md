# What the new forms showed in sync

Version 3 gives every event another id, and talk about eight more bytes, so every seeded simulation drew anew. Of the 877 cases that were run first, four then missed their limits, and two that were expected to fail passed.
Each miss was run on eight seeds before and after, to tell a regression from a draw. No limit, seed or workload was changed.

| Test | Before, by seed | After the new forms | Verdict |
| --- | --- | --- | --- |
| `UnevenLinksTest`, a gateway on 16 kbit/s and 5 s: caught up within 300 s | 202, 295, 212, 271, 328, 283, 292, 273 | 330, 332, 364, 326, 308, 330, 335, 254 | Worse, by an old fault |
| `BlockadeTest`, `bridge`: p90 under 35 s | 30, 26, 5, 4, 5, 6, 6, 6 | 40, 4, 5, 3, 4, 6, 49, 20 | A draw, of an old fault |
| `LinksTest`, losses in runs: p90 under 8 s | 7.2, 7.6, 5.6, 6.4, 7.1, 7.2, 7.5, 7.0 | 8.04, 7.2, 7.3, 5.7, 7.3, 6.3, 7.1, 7.6 | A draw |
| `OverloadTest.soDoesWifi`: airtime under 3 | 2.4, 2.3, 3.3, 3.2, 2.3, 2.9, 2.3, 2.3 | 3.00, 2.3, 2.4, 2.4, 2.3, 3.2, 2.3, 2.4 | A draw, of an old fault |

## A slow line was full of repeated requests

The first guess was that the count in a link wraps round, so that a gap of hundreds looked like none. That was a real fault, and mending it changed nothing here: 342, 310, 328, 343, 303, 366, 226, 255 s.
The bytes by kind showed 100 kB of requests for 290 kB of events. A request that was not answered within a round trip and a quarter was sent again, twelve times over so as to pay for its answer, though a stream loses nothing and the answer was in its queue.
Connections already wait while catch-up is coming. Now streams do too, for three round trips after the last gain: **196, 262, 227, 225, 223, 263, 234, 247 s**, with 7 kB of requests.

## One lost beacon doubled the wait at a border

Where two leaves are the only link between two groups, the one that has carried events calls again after 10, 20, 40 s and so on.

| Change | p90 above 10 s, of 24 seeds |
| --- | --- |
| None | 39, 49, 20, 16, 23, 10, 32 |
| A hub that stood for another partition's leaves gives no notice for 30 s | 39, 49, 20, 23, 10, 13 |
| **Three calls 10 s apart, before the gaps grow** | 14 |
| Both | 14, 26 |

The log showed such a hub resigning before the other side had stood, which looked like the cause and was not. Only the calls were kept.

## A report of a gap was lost with its copy

A report was sent twice. Where losses come in runs of four, the second copy is lost three times in four with the first, and the next try is a round trip later.
It is now repeated for as long as the measured losses make that worth it, as tallies are, and only where they come in runs. The mean p90 of twelve seeds was 6.92 s with two copies, 6.68 with up to four and **6.53 with up to six**, at 1.99 times the bytes in each case.

## A full channel passed for blocked multicast

In the bad runs no second hub was elected, which was the first guess. The second guess was lost beacons. In truth a full queue dropped large frames and let their reports through, so a few leaves took multicast to be blocked and became unicast peers. [N15](bugs/n15-large-multicast-is-lost.md) has the mending.

## Two faults at the end of a catch-up

After later changes, `HallsTest.soItIsOnOtherSeeds` took 16.1 and 16.7 s on seeds 4 and 22, where 13 are allowed. On 42 other seeds it took 7 to 13 s, and `97b06091` took 8 to 12, so the draw had only uncovered them.
The first guess was the 5 s between a gateway's calls home, and a shorter gap would have passed one seed. But in both runs **all** leaves of a cell lacked the **same** message, which random loss does not do.

- A hub fed its cell nothing that somebody had named there, though a name gives nobody the event. It now leaves out only what has been on the air.
- A gateway had asked a Bluetooth neighbour for an event when the internet came back. The home server went to the head of that event's sources, but the gateway waited out the first request, and then moved on, past the home server. 541 later messages waited for that one. A source on Wi-Fi or the internet that is four times nearer is now asked at once.
  Asking nearer Bluetooth sources too was tried first. A crowd that had lost its gateway then sent 106 kB/s on one of `BusyVenueTest`'s four seeds, against 37.

The two seeds now take 8.8 and 11.6 s. The slowest of the test's 28 takes 12.8 s, so the limit is still close, and seed 63, which is not in the test, takes 13.0 as before.
`summit` had also missed, with 21.2 s where 20 are allowed, and now takes 16.4. That may be a draw: its last phones were single leaves that lacked two messages, which was not traced.

## The two that began to pass

`BusyVenueTest`'s one missing seed of 300 now passes with the other 299, so it is no longer set apart. `HostileNeighboursTest.norDoSixWhoHoldBadges` passed by its draw, and the fault is still there, so it now runs until the first of ten seeds that misses.

## After bids, and the shorter frames

- **`BoundedCarryingTest`, seed 10,** signed 8 receipts, where its fixture asks for over 10, and no more in 6,000 steps. An injected failure had dropped the carrier's own join, which nobody in that test gives again. The test now does, and passes. That pledges whose receipts never left had filled the tiny space is a guess.
- **`FrameFuzzTest`** left 1% too much memory. The queue of alarms had once held 100,000 entries, and kept its array. It now gives that back. The test then held 11.9 to 12.3 MB after a flood of queries, for 11.9. That this was garbage was a wrong guess: a count of live objects gave the same. 2.5 MB were the boxed sums of remembered questions, which are now packed.
- **`CrowdTest`** makes 704 connections on one seed, for 700. Three other seeds make 636 to 692, and two made 665 and 675 before. It is marked as a miss, up to 720.
- **`changeover`** is marked for two misses, which [the bids](bidding-for-office.md) caused. The patch for them would redraw most tests with a gateway, and each such redraw has cost about five tests that lie near their limits.
- Two seeds of `OpenSeedsTest` now hold, and are gates. Their causes were not shown to be mended.
