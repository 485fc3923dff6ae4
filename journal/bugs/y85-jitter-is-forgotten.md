# Y85. Under heavy jitter, a crowd gets the rooms that it only carries in fits and starts

- **Status:** fixed
- **Found by:** the project's fuzzer, run by a developer
- **Test:** expected to fail: `CrowdedFeedTest.jitterDoesNotHoldTheBacklogAgainAndAgain`
- **Cost:** none
- **Known issue:** When a Bluetooth hall's delay grows or varies by a second or more under heavy talk, phones can need over three minutes after the talk to get the rooms that they have not joined. Nothing is lost, and a room comes first once its user joins it.

**How it showed.** With Y80 to Y83 mended, `lab fuzz --endless --seeds 873864` and `876356` still ended with phones that lacked a few hundred events of such rooms, and were getting them. Both pass on `eec24d14`, which may be chance, since the seeds that fail change with the code.

**Cause.** Where frames are few, a run of quick ones looks like the end of the jitter. `PathDelay` then forgets it, takes it for a queue for 45 s or more, and those rooms wait. The backlog that this leaves comes only at a peer's share of the air.
Among 20 radios that is about eight events a second, so 1,700 take over 200 s, though the channel could carry them sooner.

**Tried.** Forgetting the delay only when the mean has fallen to a tenth of it, and not a quarter, shortened one run, lengthened two, and did not mend 873864.

A chance run of slow frames also ends a trial of the delay, and that is what the test meets. Asking for 24 frames in a row before either is forgotten passed the test. With jitter of 0.8 to 4 s on eight seeds, 9 of 576 minutes were then slow, against 115.
It was not kept: on the thin channel of `StrainedConnectionsTest`, 3 of 32 seeds then missed, against none. Asking that only of a trial does no such harm and passes the test, but leaves 110 of those minutes slow.
Left to try: lend a peer the share that the others do not use.

**Since the redesign of sync** the test that was expected to fail [passes](../the-manual.md#the-known-issues-measured-again). Which change did that was not traced.
