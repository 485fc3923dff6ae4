# Y93. In `summit-links` one phone is still catching up on the announcements when the scenario ends

- **Status:** partly fixed
- **Found by:** a run of `SummitRadiosIT`
- **Test:** `SummitRadiosIT.connectionsAloneKeepThemAndEndWithTheSameViews`, `RateControllerTest.aQueueThatOthersKeepFillingIsNotTakenForThePath`, `onALongPathItStillYieldsHalfWithinAMinute`, `aRateThatAnOverflowHasCutSoonRecoversOnALongPath`, `CrowdedFeedTest.whatTalkNeedsKeepsToTheRateOfACongestedChannel`, `answersDoNotRushIntoAChannelThatHasJustDrained`, `endlessAnswersToOnePeerDoNotStopWhatAnotherWants`
- **Cost:** answers to requests share the rate with what peers want, and rooms that a phone only carries get less of a full channel. Both come later. On lossy connections, answers keep to the rate for a minute after the channel was full, and a longer path is learnt later if a queue comes and goes on top of it
- **Known issue:** In a venue of 3,000 whose phones have Bluetooth connections and no broadcasts, a phone can lack messages of its own rooms for four or five minutes after hundreds have posted at once. Jams that made it over seven minutes have been mended, but few runs confirm that. Joining the Wi-Fi avoids it.

**How it showed.** On the usual seed at `52c2f07d`, one phone of 3,000 lacked some announcements at the end, 440 s after the keynote. It was still receiving them. All other views were the same.

**Cause.** Its feeder held them all by 220 s, but could hardly send them. There were three reasons.
1. Rooms that nobody wants did not yield. They aim at half the queue, but at a round trip of 2 s that cuts them only 2% a step more than the rest. Wells sent them at up to 34,000 bytes a second, beside feeders that had 150 to 700.
2. The channel overflows about once a minute, which leaves a small rate at the minimum of 100. From there it grew by 8% a step, and so had not recovered by the next overflow.
3. Answers to requests keep to the same rate, and could take all of it before `Scheduler` had a turn. The phone then shunned its silent feeder, and began again with another.

**Fix.** While a queue stands, unwanted rooms give up at least a tenth of their rate each second. A rate under 1,000 bytes a second grows by 25% a step if wanted events wait. Those take turns with answers.
That seed then ended with the same views, and had caught up after 245 s. So did seed 2, after 298 s.
The scenario's own limit of 240 s is [another matter](k3-scenarios-left-out-of-ci.md).

**Not kept.** A larger step for fairness holds a queue standing. Growing by 25% up to 1,000 bytes a second *for each peer* caught up sooner still, but made talk wait a second longer in `BasinTest`'s rush.

**The jam.** Those two runs were partly chance. At `6b53d01d` a phone of the session `h2s7` again ended short, and its cell was offered 150 to 250 kB/s from 200 s to 560 s, where it carries 125.
A trace showed mostly first copies of events, with a queue that always overflowed. Eight other cells jammed for a while. There were three more causes, each found once the one before was mended.
1. A queue that swung between empty and overflowing never had a tolerable mean, and its swings passed for jitter. Within 4 s, 38 of the 70 phones took it for a path of 2 s, though it had been empty 15 s before. They then saw no queue, and sped up.
2. Each new message took up to three earlier ones out of a child's backlog and sent them at once, even when the message itself had to wait. Feeders whose rate was 100 bytes a second thus sent 10,000 to 25,000.
3. Answers to requests kept to the rate only while the channel was full. Each time it had drained they overflowed it again, which cut the feeders' rates to a few hundred. This was traced in one hall with thinner channels. The whole venue showed like swings in five cells.

**Its fix.** All three changes are for connections that can lose frames. [The others are as they were](y107-lossless-connections-overrun-the-channel.md).
1. `PathDelay` measures jitter from one frame to the next. A delay that falls by more than that, and by a third, is a queue, and the wait starts again. A long delay with little such jitter needs 60 s.
2. What talk needs is hurried only when the talk is sent.
3. Answers keep to the rate for a minute after the channel was full. That [delays talk after a burst in a small venue](y108-talk-is-late-after-a-burst.md).

| Changes, made on `3a5e613d` or just before | Usual seed | Seed 2 |
| --- | --- | --- |
| The first | A whole hall jammed for a minute. The run was stopped | Not run |
| The first two | Caught up after 251 s, but one phone ended short in a session's room | Same views, 244 s |
| All three | Same views, 230 s, and no cell jammed | Not run |

**What is left.** The usual seed has since ended with the same views again, and so has the new seed 9301, which caught up after 298 s. Two seeds are few, and no test that is expected to fail shows this bug any more. The channels are still nearly full at the end, with rooms that phones only carry, and still overflow for seconds at a time.
The jam began when the wells of one hall disagreed on their Wi-Fi network's name, and so made crossings to each other, which carry everything. Why they disagreed was not traced.
