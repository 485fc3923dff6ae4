# xg3. A summit on connections alone has become slower, and refuses more joins

- **Status:** open, and a regression since `7b257e14`
- **Found by:** `scripts/test --large`, on 32 cores
- **Test:** `SummitRadiosIT.connectionsAloneLoseNothingAndKeepTheOrder`, which fails. It is unchanged, and CI does not run it
- **Cost:** none yet

**How it showed.** In `summit-links`, joins are refused with "still catching up" after 120 s. The gate allows three. Nothing is lost.

| Seed | Refused at `7b257e14` | Refused now | p90 at `7b257e14` | p90 now |
| --- | --- | --- | --- | --- |
| The scenario's own | Within the gate | 8 | 43.9 s | 63.9 s |
| That seed plus 2 | 0 | 16 | 21.3 s | 95.5 s |

**Cause.** It is not traced. Two commits between were run on the second seed, once each.

| Commit | Refused | p90 |
| --- | --- | --- |
| `37eae118`, before named events were proved by their ids | 1 | 25.1 s |
| `b40a1385`, after that, and before a phone carried all that its receipts cover | 1 | 37.0 s |

So most of it came after `b40a1385`, and the first suspect is what phones now carry, on links that were already full. A run takes about 15 minutes, and the two seeds differ twofold at one commit, so single runs only hint at the cause.
