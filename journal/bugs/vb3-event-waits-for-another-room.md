# vb3. An event that rested on another room's was never placed on a partial phone

- **Status:** fixed
- **Found by:** an outside test of the core, on real processes
- **Test:** `PartialPhoneTest.aJoinThatRestsOnAnotherRoomsEventsIsPlacedThoughItComesUnasked`, `UnkeptRoomTest.aPhoneDoubtsAJoinedRoomWhileAnEventOfItWaits`
- **Cost:** such an event is placed 15 to 30 s late. Meanwhile that room's `messages` and `summary` say `catching_up`, which the app does not show. One that cites what nobody has costs a query at gaps that double to 16 minutes. While any event of its rooms waits, a phone reads its waiting events every 15 s

**How it showed.** An attendee's join cited her own acts in another room. A phone that got it as news never placed it, nor the moderator's reply, his mute or any of his later talk, and said that it lacked nothing.

**Cause.** A partial phone follows no references of another room's events. A sweep counts a waiting event as held, so the keeper answered "the same", and never named its needs. [co1](co1-sanction-never-binds.md) was the same mistake, and was mended only for sanctions.

**Fix.** For any event of its rooms that waits for more than its link, the phone asks a keeper to name its needs, and fetches those from whatever rooms (`StrandedEvents`).
To follow all references at once would have failed behind a relay, which holds none of them.

**Tried and dropped.** With a gap for each event alone, many hopeless events kept every phone asking, and an idle hall carried 1,367 bytes a second (the fuzzer's seed 159). So fruitless rounds grow rare too, and after those a real case can wait eight minutes.

**The mark.** A phone says that a room may have holes for as long as it holds an event of it that waits. That follows from the store alone, so it needs no timer and survives a restart.
An event whose need is lost or made up keeps the mark on for good, but only for its room, and nothing is refused for it.

**Not chosen.** [A patch](vb3-say-catching-up.patch) put the mark in the phone's status, and ended it after two tries or ten minutes. A member who kept citing what nobody has could have kept the whole phone catching up.
