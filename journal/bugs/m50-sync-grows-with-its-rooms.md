# M50. One long message in each of many rooms made a sync of tens of megabytes

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `SyncSizeTest`
- **Cost:** once the timelines of a sync have 2 MiB, a room whose last event is more than its share has an empty limited timeline, and a stock client catches up in more syncs

**How it showed.** A user was in 200 rooms, each with one message of 8,000 control characters. The first sync was 10 MB, and so was a later one. After a restart, a stock client's catch-up of one room with 120 threads was 11.5 MB.
Both grow with the number of rooms or threads, and the node holds an answer several times over as it writes it.

**Cause.** Rooms shared a megabyte, but each could go over its share by one event. The catch-up also weighed events without their escapes or their threads' latest messages, so it got round [M6](m6-search-answer-too-large.md).

**Fix.** `TimelineBudget` lets rooms go over their share only until the sync has 2 MiB. The catch-up weighs an event as it is given, and leaves the remaining rooms to the next sync. Those syncs are now all under 4 MiB, and no message is left out: a test pages back to each, and a bot hears each.

**Invitations** were tried as a way to force such a sync on someone. They carry no timeline, and state weighs 64 times its bytes. Thirty with long topics, which is most of what an honest device may sign, made a sync of 0.4 MB, so a whole allowance makes about 1.5 MB.
State is still given whole, so like all that [a badge can cost](../../SECURITY.md#what-badges-can-cost), this grows with the number of hostile badges.

**Review.** A bot in 150 rooms heard all of 900 short and long messages, though more came during its catch-up and the node restarted (`SyncSizeTest`).
