# Y51. When forty phones walked back into a crowded hall, the talk stalled for minutes

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `CrowdedConnectionTest`
- **Cost:** in a dense crowd, a message that is already 15 s late travels on as catch-up. In `real-phones`, the p90 before the return rose from between 1.2 and 1.5 s to between 2.1 and 2.6 s. In the calm parts of `changeover` the p99 rose from 7 to 13 s

**How it showed.** `real-phones` kept the promised 10 s only on its usual seed. On seed 20270107, talk that was sent 90 s or more after the return had a p90 of 52 s. In two runs of trial builds, one phone still had a different view at the end.

**Cause.** The channel was full, and only a fifth of it was catch-up. New talk cites old events, and those were fetched as talk. Each was then passed on at once, outside every pace, and cited more. They counted as a rush, which cut the share of the real catch-up to a trickle. On top of that, a late answer was asked for again, twelve times in one request, and was then sent twice, although a connection loses nothing.

**Fix.** In a dense crowd, an event that is over 15 s old by the venue's time is catch-up on the connections, however it came. A node whose time is unconfirmed does not apply this. A request waits while its peer is sending catch-up, and a connection carries no second copies.

| `real-phones` | Later talk, p90, before | After | Caught up, before | After |
| --- | --- | --- | --- | --- |
| The usual seed | 2.5 s | 1.5 s | 194 s | 65 s |
| Seed 20270107 | 52 s | 1.4 s | 243 s | 191 s |

**Review.** It took the talk of phones with slow clocks for old: see [Y70](y70-slow-clocks-talk-taken-for-catch-up.md), with which it was then tried.
