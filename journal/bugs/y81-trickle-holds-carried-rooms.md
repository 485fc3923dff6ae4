# Y81. A trickle of wanted catch-up halved the air of the rooms that a crowd only carries

- **Status:** fixed
- **Found by:** the project's fuzzer, run by a developer
- **Test:** `CrowdedFeedTest.oneWantedEventHoldsUpTheRestOnlyBriefly`, `CrowdedFeedTest.aChildGetsItsWholeShare`
- **Cost:** those rooms now take the whole share of the air that they were meant to have

**How it showed.** In `lab fuzz --endless --seeds 870058`, 16 pocketed phones fell 1,200 events behind in rooms that they had not joined, on a nearly idle channel.

**Cause.** Any wanted catch-up held those rooms back for 10 s, and one such event came about every 17 s. The scheduler also looked only every 200 ms whether a peer's pause was over, and the time by which it was late was lost: a quarter of the share.

**Fix.** The hold lasts as long as every radio in range might need to send as much, and 10 s at most. A pause counts from when the last one ended.

**Review.** `CrowdedFeedTest`'s part fails with the fixes to Y80 to Y83 undone together. 150 fresh seeds of the fuzzer, with floors, walkers and pockets, pass.
