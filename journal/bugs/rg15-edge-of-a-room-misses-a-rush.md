# RG15. In a crowd of under 100, phones at the edge of their hub's range fetched a rush event by event

- **Status:** fixed
- **Found by:** the project's own tests ([RG1](rg1-gates-missed-since-the-fixes-to-sync.md))
- **Test:** `RushTest`
- **Cost:** such a room may keep one more hub. `hall` took 2.4 to 2.7 times the message bytes on three seeds, where it took 2.2 to 2.3

**How it showed.** The hall was level after 47 s, for a limit of 45. That was no regression: `06b0d33a` misses on two seeds of six, and this build did on four of nine, by up to 65 s.

**Cause.** A nearer hub was elected for a weak link only among over 100. Here nine phones heard their hub too badly to complete its parcels. They waited half a minute, and then each asked for about 200 events by name.

**Fix.** A single room of over 45 elects for weak links too (`HubTable.mayBeRushed`). [Bids](../bidding-for-office.md) have since replaced the test for weak links.

| Trial | Mean, s | Misses |
| --- | --- | --- |
| No change | 40 | 4 of 9 |
| No hub gives notice for 20 s after a heavy rush | 41 | 4 of 9 |
| Long requests are answered in parcels | 38 | 3 of 9 |
| A hub that is elected in a rush parcels all of it | 36 | 2 of 9 |
| That, and weak links count once the rush has begun | 43 | 5 of 16 |
| Weak links count in any crowd of over 45. `hall` then missed its p90 on one seed of four | 33 | 3 of 31 |
| Only where a node hears at most two hubs | 33 | 3 of 16 |
| **Only in a single room** | 30 | 1 of 16 |

So the hub must be there before the rush.
