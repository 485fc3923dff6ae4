# KB3. A phone forgot an event that had been named to it, and said that it lacked nothing

- **Status:** fixed
- **Found by:** a run on rented machines
- **Test:** `UnmetWantsTest`
- **Cost:** a neighbour who names events and never gives them keeps a phone saying that it is catching up, and sweeping once a minute

**How it showed.** Behind an overloaded gateway, one phone lacked a message 100 s after the talk, and did not say so. That run was not repeated, so the cause below is the one that fits it and that a test shows.

**Cause.** An order that stalled, or that found no room, was dropped. So was a need of the `Fetcher`. Both left it to a comparison of whole stores, which a partial phone never makes. A sweep that ended short by fewer than eight events did not show in the status either.

**Fix.** Each of those now hastens the sweeps of the phone's rooms, and [alerts those behind it](dg3-nobody-tells-the-phone-behind.md). After a lost order the status says "catching up" until every room has been settled again. A room whose sweep missed an event says so, and does not rest, until the event has come or a keeper no longer names it.
This is only for the status (`Progress.hasUnmetWants`). It holds back no post.
