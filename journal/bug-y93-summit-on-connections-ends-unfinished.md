# Y93. In `summit-links` one phone is still catching up on the announcements when the scenario ends

- **Status:** partly fixed
- **Found by:** a run of `SummitRadiosIT`
- **Test:** `CrowdedFeedTest.endlessAnswersToOnePeerDoNotStopWhatAnotherWants`, `SharedChannelTest.onALongPathItStillYieldsHalfWithinAMinute`, `aRateThatAnOverflowHasCutSoonRecoversOnALongPath`; expected to fail: `SummitRadiosIT.connectionsAloneEndWithTheSameViews`
- **Cost:** answers to requests share the rate with what peers want, and rooms that a phone only carries get less of a full channel. Both come later
- **Known issue:** In a venue of 3,000 whose phones have Bluetooth connections and no broadcasts, a phone can still lack messages of its own rooms over seven minutes after hundreds have posted at once. It is still receiving them then. Joining the Wi-Fi avoids it.

**How it showed.** On the usual seed at `52c2f07d`, one phone of 3,000 lacked some announcements at the end, 440 s after the keynote. It was still receiving them. All other views were the same.

**Cause.** Its feeder held them all by 220 s, but could hardly send them. There were three reasons.
1. Rooms that nobody wants did not yield. They aim at half the queue, but at a round trip of 2 s that cuts them only 2% a step more than the rest. Wells sent them at up to 34,000 bytes a second, beside feeders that had 150 to 700.
2. The channel overflows about once a minute, which leaves a small rate at the minimum of 100. From there it grew by 8% a step, and so had not recovered by the next overflow.
3. Answers to requests keep to the same rate, and could take all of it before `Scheduler` had a turn. The phone then shunned its silent feeder, and began again with another.

**Fix.** While a queue stands, unwanted rooms give up at least a tenth of their rate each second. A rate under 1,000 bytes a second grows by 25% a step if wanted events wait. Those take turns with answers.
That seed now ends with the same views, and has caught up after 245 s. So does seed 2, after 298 s.
The scenario's own limit of 240 s is [another matter](bug-k3-scenarios-left-out-of-ci.md).

**Not kept.** A larger step for fairness holds a queue standing. Growing by 25% up to 1,000 bytes a second *for each peer* caught up sooner still, but made talk wait a second longer in `BasinTest`'s rush.

**What is left.** After other changes to sync, at `6b53d01d`, the usual seed again ended with one phone short of announcements. It was another phone of the same session, `h2s7`, which had 12 of the 14 phones that were last to show a message. That phone had shown something in every 40 s. Its cell carried 150 to 250 kB/s from 200 s to 560 s. So the two good runs were partly chance, and why that one session stays jammed has not been traced.
