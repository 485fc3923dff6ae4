# X32. Phones that were short of processor time all became hubs, and kept each other too busy to recover

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `OverrunTest`, `LinkQueueTest.itTellsOnceThatItHasDroppedFrames`
- **Cost:** for 20 s after it has kept dropping broadcasts unread, a node takes no office, gives way to a hub of a greater name, and as a leaf may wait 20 s to send

**How it showed.** `keynote`, run as 502 processes on 32 cores, all but stopped delivering after 60 s, while its traffic tripled. The question was whether such nodes ever recover.

It was looked into with a scratch copy of the simulator, in which each frame and each new event takes a node a set time, and frames that have waited too long are dropped, as in `LinkQueue`.

| Phones | A frame takes | An event takes | Before | Now |
| --- | --- | --- | --- | --- |
| 150 | 10 ms | 150 ms | Caught up in 70 s | Not run |
| 500 | 2 ms | 40 ms | Caught up in 95 s | Not run |
| 50 | 60 ms | 600 ms | Caught up in 418 s, with up to 14 kB/s on the air | 115 s, and 2.4 kB/s |
| 50 | 150 ms | 600 ms | 6 to 10 kB/s on the air to the end, at 500 s | The hall is quiet after 260 s |

So slow nodes recover by themselves as long as they can read the upkeep. Beyond that they did not.

**Cause.** A node that drops frames misses its hub's beacons, and takes office. Every further hub gives all the others more to read, and so do the requests that they repeat. That load keeps itself up after the talk has ended.

**Fix.** A node knows when it has dropped frames, and now tells sync (`Sync.missedFrames`). On a broadcast link it then takes no office for 20 s. If it is a hub and hears one of a greater name, it leaves office.
As a leaf it starts something only once in a cycle of 20 s, as on an overloaded channel. The rules of office alone gave 164 s in the third row.

**Not shown.** The 502 processes were not run again, so it is not known that this was their trouble. In the last row, before and after, the home server never got the room's events, and its line carried 190 bytes a second throughout.
That was not traced. The model lets a stream's frames pile up without limit, and 150 ms for a frame is far slower than any phone.

**Review.** `OverrunTest` fails without the fix. Phones that stay overrun still got every message in the end, but a row of them is far slower than before: see [Y91](y91-overrun-relays-take-no-office.md).
