# T20. Under heavy talk, a phone that had heard a listing of events that it lacked did not say that it was catching up

- **Status:** fixed
- **Found by:** the project's fuzzer, run by a developer
- **Test:** `FedPhoneTest.inAFloodAListingOfWhatItLacksIsStillAGap`
- **Cost:** such a phone may say that it is catching up for events of rooms that it has not joined

**How it showed.** The simulator's audit failed on seed 4 with all extras. The bug came with the comparison of single rooms, and was never released.

**Cause.** A node that compares room by room ignored every comparison of whole histories, since it lacks other people's rooms on purpose. But a listing does not say whose rooms its events are of.

**Fix.** What a listing names is always noted as a gap. The seed passes.

**Review.** Seeds 5 to 10 with all extras pass too. With the fix taken out, seeds 1 to 4 now pass as well, since other changes have altered their course. So the test above gives such a listing to a node that is level and in a flood, and it fails without the fix.
