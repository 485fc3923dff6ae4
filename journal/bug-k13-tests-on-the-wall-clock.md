# K13. Some tests depend on the wall clock or on chance, and can fail a sound build

- **Status:** open
- **Test:** none that is expected to fail, since the fault is that these fail only now and then
- **Cost:** none, since nothing was changed
- **Known issue:** `ProcessesIT` should fail about one build in a hundred, and it, `FailoverIT`, `SummitIT` and `MirrorTest` can fail on an overloaded machine. This concerns only those who build Harbor: read the failure before running it again.

**How it showed.** It was found by reading the tests, after a build had failed and nothing recorded why. Two races that may have been the cause were closed then, in `StockClientStoriesIT` (a8e80ff) and `BluezIT` (c21eaab).

**Cause.**

- `ProcessesIT` holds three real-time runs of `tiny` to that scenario's limits, which 2 of 500 simulated seeds missed at 6803a93. It allows a fixed 45 s for the start.
- `FailoverIT` allows 10 s for a takeover, and `SummitIT` 600 s for its run.
- `MirrorTest.aClockThatIsBehindKeepsUpWithItsPeers` gives two labs 2.2 s to start and connect. It has failed once, on a machine of 32 cores at a load of 150.
- Ports are drawn, and released before they are used.
- `RoundTripTest` has no fixed seed. A failure there would be a real bug, but would show in only some builds.

**Fix.** None was tried, and no limit was moved. Left to try: find the seeds on which the simulated `tiny` misses, and mend their cause; and have the lab's shares start when all are ready, not at a fixed time.
