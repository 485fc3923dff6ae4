# R21. Whoever was removed or demoted 33 times lost what they had said before the first

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `LimitsTest.talkAndGuestsSurviveAnyNumberOfKicksThatHadSeenThem`, `LimitsTest.talkSurvivesAnyNumberOfDemotionsThatHadSeenIt`
- **Cost:** none measured

**How it showed.** It was one of the prices in section 9.2 of the protocol. A speaker who was given the floor and had it taken back for each of 33 sessions would have met it.

**Cause.** A verdict reads at most 32 cuts, so every later one counted as keeping nothing. Some limit is needed: one badge can sign 700 cuts and another 2,400 joins, and a resolution may take 12 walks. That would be 20 million checks of a cut,
where a whole batch may take 20 million steps for each badge. Nor can later cuts be ignored, or an accomplice could put 32 harmless kicks ahead of a real ban.

**Fix.** An honest cut keeps all that the one before it kept. That is checked once for each cut, and while it holds, whatever the 32nd keeps stays. `CostFuzzTest` has a graph of such cuts.
The old limit binds only if a 33rd or later cut of one user in one room is hostile, or races the one before it and misses something. A hostile author could have withdrawn everything with an empty cut anyway.

**The other prices of section 9.2** stay, since each is needed for a bound, and loses no message.
- *32 closings.* Each join is held against every later closing, which is the same product as above. A room that was opened and closed 32 times refuses openly to open again.
- *The end of a room's time.* Events have a bounded size, so [there must be a last time](r4-one-badge-holds-up-talk.md). Reaching it takes twelve hostile badges, one for each time credit that an event may name. An honest clock stays below a quarter of the time that is free without any.
