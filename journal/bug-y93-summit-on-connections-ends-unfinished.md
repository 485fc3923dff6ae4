# Y93. In `summit-links` one phone is still catching up on the announcements when the scenario ends

- **Status:** partly fixed
- **Test:** `CrowdedFeedTest.endlessAnswersToOnePeerDoNotStopWhatAnotherWants`; expected to fail: `SummitRadiosIT.connectionsAloneEndWithTheSameViews`
- **Cost:** answers to requests share the rate with what peers want, and so come later
- **Known issue:** In a venue of 3,000 whose phones have Bluetooth connections and no broadcasts, a phone can still lack messages of its own rooms over seven minutes after hundreds have posted at once. It is still receiving them then. Joining the Wi-Fi avoids it.

**How it showed.** On the usual seed at `52c2f07d`, one phone of 3,000 lacked some announcements at the end, 440 s after the keynote. It had shown 16 messages in the last 30 s. All other views were the same, and the waits for new talk held.

**Cause.** Traced on that seed, in three steps.
1. The phone's feeder held all the announcements by 220 s, but its rate (`SharedChannel`) stayed at 150 to 700 bytes a second until 320 s. A well in the same cell sent rooms that nobody wanted at 18,000 to 34,000. Every burst cuts all rates alike, and the step for fairness adds only about 10 bytes a second.
2. From 415 to 455 s the feeder's rate was 1,000 to 2,600, and yet it sent the phone nothing. Answers to requests keep to the same rate, and can take all of it before `Scheduler` has a turn.
3. So the phone shunned that feeder, whose queue was dropped. The next one's rate had just been cut to 120, and was still about 400 at 545 s.

It is not due to Y80 to Y83: with that session cut out as a small case, four seeds catch up at the same times without them.

**Fix.** Wanted events now take turns with answers, which removes the second step.
Left to try: a larger step for fairness. With `FAIRNESS` at 8 as well, the small case caught up in 204 s on average over eight seeds, against 246 s before and 232 s with the turns alone. But it then fails three cases of `SharedChannelTest` and one of `FalseStandTest`.
