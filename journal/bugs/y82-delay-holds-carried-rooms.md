# Y82. In a crowd, a longer path or jitter stopped the rooms that it only carries

- **Status:** fixed
- **Found by:** the project's fuzzer, run by a developer
- **Test:** `CrowdedFeedTest.aSlightlyLongerPathDoesNotHoldTheBacklogForGood`, `CrowdedFeedTest.aMuchLongerPathDoesNotHoldTheBacklogForGood`
- **Cost:** a true queue that is short, and steady for 30 s, now lets those rooms have their share on trial

**How it showed.** In `lab fuzz --endless --seeds 873135`, a hall's round trip rose from 300 to 637 ms, and its gateway sent nothing of those rooms for over five minutes. In 873739, under jitter, the listeners sent nothing to their children.

**Cause.** Those rooms wait while the connections or a hub's broadcasts show a queue. A small delay is set apart on trial when it starves them, but only a low rate counted as starving, and not this wait. A large delay was set apart for the connections, and not for the broadcasts.

**Fix.** The wait counts as starving, and the path's delay is subtracted from a hub's too.

**Review.** `CrowdedFeedTest`'s part fails with the fixes to Y80 to Y83 undone together. 150 fresh seeds of the fuzzer, with floors, walkers and pockets, pass.
