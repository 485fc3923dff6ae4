# li6. Pages that open in the morning have their host read all that they missed

- **Status:** both causes are fixed. A morning still fills the queue of readings
- **Found by:** an outside test of the system's limits, and the second cause by comparing [the load test's pages](../an-honest-crowd.md) with Chromium
- **Test:** `AlertsTest.aStretchIsReadOnceForAllWhoSeekMentionsInIt`, `reading.test.ts`, `AppPageIT`
- **Cost:** an index of up to a 32nd of the heap. A room with over about 550 unread events opens at its end, and the rest counts as skipped. Before, it opened at the first unread message if the page had had time to load up to 4,000

**How it showed.** When 2,000 pages opened in a minute, everyone's readings waited 10 s, for many minutes.

**Causes.** The host read a whole page of 1,000 lines for each asker, and then filtered it for mentions. And the app loaded each room back to her marker in search of late messages, even when the host's names had shown that none had come. So its rule to stop at 99 unread never applied.

**Fix.** `MentionIndex` keeps, for the stretches that anyone has asked about, the messages that list, answer or may name someone. It takes in later events, edits and verdicts. The app loads for late messages only if one may lie behind the marker.

`bench venue` with one home server, 400,000 stored messages in 100 rooms, 1,500 pages and 3,000 private rooms. 400 pages open in 30 s, and have missed 222,000 messages. It is one run of each, on 8 cores with a load of 13 to 36, so the waits are left out. The thread's time is for the whole run, with its arrival and its check.

| | Requests for history | For mentions | The node's thread |
| --- | --- | --- | --- |
| Before | 4,838 | 4,346 | 75 s |
| The index alone | 4,827 | 310 | 32 s |
| And the app's change | 517 | 558 | 24 s |

The least that the present design needs is one request of each kind for a page, and one more when she opens a room: about 520 and 400. An index that is empty after a start costs the first askers one request for each 1,000 events.

**What failed first.** The model of a page kept its first answer about late messages after a jump to the room's end, and so still made 1,766 requests for history. `AppPageIT` now opens the room too.

**What is left.**

- Each page still has the host build the lines of 500 messages to give their names. That was a fifth of the thread's samples after the index, and history was another fifth. In the last run an opening still took 19 s at the median, and other readings waited as long.
- A sealed room has no index, since only the browser can read it. A page with one late message still loads back to it.
- In the same run, 24 of 361 sends were refused in the stage with an erasure and two bans from the venue. Each of those still resolves every loaded room again (li9).
- A mention that arrives late, behind the stretch that a page has asked about, is still not counted (cx17).
