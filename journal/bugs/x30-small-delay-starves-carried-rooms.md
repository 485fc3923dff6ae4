# X30. A little jitter, or a slightly longer path, starved the rooms that phones only carry for ten minutes or more

- **Status:** partly fixed
- **Found by:** the project's fuzzer, run by a developer
- **Test:** `RateControllerTest.aLittleDelayDoesNotStarveWhatNobodyWaitsFor`; expected to fail: `aDelayJustAboveTheAimDoesNotStarveBackfill`, `norDoesSuchJitter`
- **Cost:** on a channel that others keep evenly full, such traffic tries for more once in 30 s, for a few seconds
- **Known issue:** If the delay of Bluetooth connections grows by just over the queue that senders aim at, catch-up can be held to a fifth of the channel or less. Nothing is lost.

**How it showed.** In `lab fuzz --endless --seeds 106`, 400 ms of jitter left six phones each thousands of events short, on an empty channel. A gateway with six phones showed it at 250 to 400 ms of jitter, and when the round trip grew by 300 ms:
it sent a third of what was due.

**Cause.** Events that no peer wants aim at half the usual queue. `PathDelay` learnt only a delay of over one and a half times that aim. Any delay in between was taken for a queue for good, and held their rate at its floor.

**Fix.** When such traffic has waited behind an even delay for 30 s, at under 100 kbit/s, the delay is set apart on trial, and the rate grows quickly. On a channel that is really full, the delay then rises, which ends the trial.
Those halls now send all that is due. A sender that fills the channel by itself also ends its trial so, and then gets only part of the channel.

**Review.** The halls that [Y40](y40-jitter-stalls-a-gateways-connections.md) was tried with had other rooms in about half of the runs, and none failed. Its trial was also switched off in the rush of [Y75](y75-free-air-of-one-peer-hides-a-queue.md), which made no clear difference. How fast the carried rooms came was not measured.

**Since [one queue](../one-queue.md).** The lower aim and its trial are gone. A delay between the usual aim and one and a half times that is still taken for a queue.

**Since [the rate has gone](../no-rate-for-bluetooth.md).** No delay slows a connection that loses nothing (`CrowdedFeedTest.aConnectionThatLosesNothingIsGivenWhatItTakesWhateverTheDelay`). On others, `FlowControlTest.delayThatIsNoQueueHoldsABacklogOnlyForAWhile` has what is left.
