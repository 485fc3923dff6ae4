# RG14. On a full channel a gateway swept every phone that was behind

- **Status:** fixed
- **Found by:** the project's own tests ([RG1](rg1-gates-missed-since-the-fixes-to-sync.md))
- **Test:** `OverloadedConnectionsTest.atTwiceTheCapacityDeliveryKeepsHalfItsBestRate`
- **Cost:** while the channel is full, what only such a phone holds reaches the server by the phone's own pushes, offers and sweeps. A node on Wi-Fi whose last frame showed a queue sends no spare copies until it hears again, or for a minute

**How it showed.** A guest Wi-Fi at twice its capacity took 94 s to catch up, for a limit of 90.

**Cause.** Every phone's digest showed that it lacked talk, which was waiting in the gateway's own queue. The gateway then compared stores with each, and offered it all again. That was a quarter of the items' bytes after the talk.

**Fix.** On a full Wi-Fi a server leaves a peer that holds less to ask for itself (`TreeForwarder.heeds`).

| On 18 seeds | Mean, s | Worst, s |
| --- | --- | --- |
| `06b0d33a`, on 12 | 55 | 77 |
| Before the fix | 59 | 94 |
| No loss alerts | 58 | 83 |
| Sweeps of rooms wait on a full channel | 59 | 88 |
| **The fix**, on 15 | 46 | 60 |

**A second cause.** The three half minutes then showed 524, 652 and 1,217 messages, where each should show half of the best. A phone heard nothing from the gateway for seconds, and so took the channel for empty again.
It repeated its claim every 180 ms, each with three tallies. The phones' bare tallies and acknowledgements took a seventh of the channel. Now the last queue that a node on Wi-Fi has seen stands until it sees another (`SharedChannel.wasLastSeenQueued`).
On 12 seeds that alone cut the mean catch-up from 47 s to 40 s, and the worst from 60 s to 49 s.
