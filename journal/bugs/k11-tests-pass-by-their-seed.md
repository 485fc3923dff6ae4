# K11. Some simulated tests passed on their own seed and failed on others

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `WalkingTest.soItDoesOnOtherSeeds`, `HallsTest.soItIsOnOtherSeeds`, `StrangerTest.theLastEventsAreSmearedWhateverTheSeed`, `HubRecordTest.aHubThatHasBeenAwayIsClearAsSoonAsItIsBack`; expected to fail: `WalkingTest.soItDoesWhereBothRoomsBeginWithOneHubInTheDoorway`
- **Cost:** in a crowd of up to 45, a room that is served from a doorway elects a hub of its own; no change of format
- **Known issue:** Where two rooms' only relay stands in the doorway and walks off, and the next does so half a minute later, over a tenth of the messages can take more than 10 s. It happened on 1 of 100 seeds. Nothing is lost.

**How it showed.** With other seeds for the simulation, `WalkingTest.talkCrossesADoorwayInWhichNobodyStaysLong` missed its p90 of 10 s on one in five, `HallsTest.aLongCatchUpIsSharedAmongTheRadiosThatHaveIt` missed its 13 s on one in four, and the attack `smear` never struck on two of eight.

**Cause.** In the doorway there were three.

- A walker who met a hub again counted all that it had sent meanwhile as lost. It took the hub for faint for 20 s, and so saw no gap to fill.
- A room whose only hub stood in the doorway waited until that was missed before it elected another.
- A room that had lost half of its talk counted as quiet, and there a hub was missed only after 31 s.

In the long catch-up, the hub gave each part to a deputy drawn at random, and kept none. One radio often got half of it, while the hub's own was idle.
The lab's attacker asks for no lost piece, and so on some seeds never had a whole long event to smear.

**Fix.** In a crowd of up to 45, the silence of a hub that was heard well is not counted as loss; a room whose only hub is new in a doorway elects its own; and a quiet room misses its hub after six unanswered events.
Deputies take turns, and the hub takes one too. The attacker smears an event of which it has heard any piece.

| Case | Before | After |
| --- | --- | --- |
| The doorway | 4 of 24 seeds missed | 2 of 100 miss: 41 and 93 |
| The long catch-up | 10.4 to 16.1 s on 12 seeds | 7.7 to 11.7 s on 16 |
| `smear` | 2 of 8 seeds had no strike | all of 12 have |

On seed 41 one hub in the doorway serves both rooms, and nothing tells it so. It is missed 17 s after it has left, and its successor leaves 4 s after its election. Not counting on a hub that has given notice was tried, and did not help.
Unanswered claims for receipts now count towards missing a hub, for half of the evidence (`HubRecordTest`). That took the worst p90s of 100 seeds from 17.4 and 10.0 s to 11.6 and 8.9 s, so seed 41 still misses.
Missing the hub after three events alone did no better. Four in ten messages of that seed's first ten seconds are late too, though the hub is still there.
Sending events twice, as was tried for [K21](k21-long-rows-miss-ten-seconds.md), did not help seed 41, which now takes 15 s.
Left to try: have such a hub learn sooner that its leaves do not hear each other.

`UnevenLinksTest`'s jitter of 2.5 s took 74 s to catch up at 0f1e4b63, against 60. That was before f1567f74 told jitter from a queue. At 1b5250d3, seeds 1 to 60 all take under 12 s.
`BusyVenueTest.aSmallCrowdKeepsUpWithRoomsThatItOnlyCarries` missed on 2 of 20 seeds: a phone lacked something of a room that it only carries, 35 s after the talk. See [Y90](y90-carried-room-waits-for-its-turn.md).

**Review.** The three tests had been cut down to 7, 3 and 8 seeds, and run on their 39, 27 and 28 again. The doorway and `smear` passed on all. The long catch-up failed on six seeds of 28, its usual one among them, which led to [Y72](y72-end-of-a-catch-up-is-late.md) and [Y73](y73-small-crowd-misses-the-last-names.md). Two more tests had passed by their seed: see [Y71](y71-second-gateway-repeats-the-hub.md) and [Y75](y75-free-air-of-one-peer-hides-a-queue.md).
The gate `changeover` is marginal too. Of three builds on its usual seed, one missed: the p90 across Bluetooth and the internet was 17.8 s, against 12 s. That was not traced.

**Two more causes.** After the pull had redrawn the seeds, 32 took 15.3 s, and after the next redraw 33 did. Every such seed began with one hub, in the doorway.

- A room's hub gave way to a rival whose beacon showed that it stood in a doorway. It now stays, as a settled hub always did.
- A leaf that hears only half of the authors decodes no mix. So no miss was counted, and it waited for 20 events before it asked. In a crowd of up to 45 it now asks once it lacks four rows. The table was measured with three, which a listener rightly waits out.

| Seeds 101 to 200, p90 of each in seconds | Median | Ninth of ten | Over 6.5 | Worst | Airtime |
| --- | --- | --- | --- | --- | --- |
| Before | 2.9 | 4.0 | 4 | 14.5 | 10.21 |
| Leaves ask sooner | 2.5 | 4.0 | 2 | 12.8 | 10.22 |
| And hubs stay | 2.2 | 3.2 | 1 | 12.8 | 10.14 |

Seed 33 is then late with three pairs in 4,800. **Seeds 41 and 111 still miss.** There the phone in the doorway stands in the very first election, and wins because it has heard the most neighbours. Its rivals resign within a second, before its beacon can name them.
Having starved leaves elect a hub gave 12.4 and 11.8 s, since that hub at once gives notice in favour of the doorway's. It was left out. Left to try: a new hub names its rivals, and they wait a round trip for that. Every large hall begins as a small crowd, so that needs measuring there.

**Since the redesign of sync** the test that was expected to fail [passes](../the-manual.md#the-known-issues-measured-again). Which change did that was not traced.
