# T5. When the internet returned at 100 kbit/s, new talk waited for minutes behind the backlog

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `UnevenLinksTest.newTalkDoesNotWaitBehindTheBacklogOfAThinLine`
- **Cost:** catch-up on a stream starts with 8,000 bytes and doubles each round trip, where it started at 4 Mbit/s; four pings for each window

**How it showed.** After an outage of 20 minutes at ten messages a second, talk in another room waited for 150 to 300 s, and the line carried the backlog up to six times.

**Cause.** Nothing limited what was written to a stream, so the backlog stood in its buffer, in front of talk and pongs. Requests timed out, and were answered again.

**Fix.** `StreamWindow` limits the catch-up that no pong has confirmed, and scales that limit by the round trip, as FAST TCP does. Talk is not counted, and does not wait for the window.

The reproduction now holds on seeds 1 to 5. On the first three, the new talk had a p90 of 0.5 s.

**Review.** The simulated reproduction holds on a fresh seed, with all the fixes to sync together.
