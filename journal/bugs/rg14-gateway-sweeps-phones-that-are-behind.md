# RG14. On a full channel a gateway swept every phone that was behind

- **Status:** partly fixed
- **Found by:** the project's own tests ([RG1](rg1-gates-missed-since-the-fixes-to-sync.md))
- **Test:** `OverloadedConnectionsTest.thatGuestWifiCatchesUpInTimeAndFallsQuiet`; expected to fail: `OverloadedConnectionsTest.soItDoesOnAGuestWifi`
- **Cost:** while the channel is full, what only such a phone holds reaches the server by the phone's own pushes, offers and sweeps

**How it showed.** A guest Wi-Fi at twice its capacity took 94 s to catch up, for a limit of 90.

**Cause.** Every phone's digest showed that it lacked talk, which was waiting in the gateway's own queue. The gateway then compared stores with each, and offered it all again. That was a quarter of the items' bytes after the talk.

**Fix.** On a full channel a server leaves a peer that holds less to ask for itself (`TreeForwarder.heeds`).

| On 18 seeds | Mean, s | Worst, s |
| --- | --- | --- |
| `06b0d33a`, on 12 | 55 | 77 |
| Before the fix | 59 | 94 |
| No loss alerts | 58 | 83 |
| Sweeps of rooms wait on a full channel | 59 | 88 |
| **The fix**, on 15 | 46 | 60 |

**What is left.** On the test's seed the three half minutes show 524, 652 and 1,217 messages, where each should show half of the best. That was not traced.
