# Y80. A hall of listeners had no connections that led to its backlog

- **Status:** fixed
- **Found by:** the project's fuzzer, run by a developer
- **Test:** `CarriedRoomsTest.phonesThatListenToSlowBroadcastsFindConnectionsThatBringTheBacklog`, `CrowdedFeedTest.aListenerThatIsFarBehindItsHubLooksForMorePeersForAWhile`
- **Cost:** while a long backlog lasts, and for a minute more, a listener and a gateway keep four connections instead of one and none

**How it showed.** In `lab fuzz --endless --seeds 870144` and `870151`, phones lacked 385 and 1,344 events three minutes after the talk. All were of rooms that they had not joined, and came at about two a second.

**Cause.** One person online said five messages a second, so they travelled as catch-up, which does not count as a flood. The phones kept listening, and left the catch-up to their connections. But a listener keeps one, to another listener who lacks the same, and a gateway dials nobody. What was left were broadcasts of 18 kbit/s, between pauses of 45 s.
In 874699 the listeners were so far behind that they compared only by room, and so got nothing at all of those rooms.

**Fix.** A listener that has been behind its hub for 45 s, or is far behind in a crowd, looks for more peers. So does a gateway that has been taking in a backlog for that long.

**Review.** `CrowdedFeedTest`'s part fails with the fixes to Y80 to Y83 undone together. 150 fresh seeds of the fuzzer, with floors, walkers and pockets, pass.
