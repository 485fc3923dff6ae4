# Y4. The keynote collapsed on Android's radio with half the phones in pockets

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `PeerSendQueueTest.whatARushLeavesNoRoomForIsNamedAndLaterTalkOvertakesIt`, `PeerSendQueueTest.lateRepairsOfARushAreOnlyNamedAndNewTalkIsPushed`, `CrowdedConnectionTest.requestsAreRepeatedOnlyOnceTheirAnswersHaveStopped`
- **Cost:** after a rush in a crowd, pockets get it at a share of the air, which takes about four minutes with 190 phones

**How it showed.** A minute after the rush, ordinary talk had a p90 of 57 s with 190 phones, and 551 s with 500.

**Cause.** Each pocket's copy filled the middle of the floor. New talk waited behind its room's backlog. Late repairs of the rush were passed to pockets as talk, at no set pace. Pockets took the pauses of their feed for its end, and asked again, and asked others, for what was already queued.

**Fix.** Talk overtakes a backlog, with what it needs. After a rush, catch-up and answers keep to a share of the air, which falls while a hub shows a queue. An event that is over 15 s old keeps to that share, however it came ([Y51](y51-old-events-spread-as-talk.md)). Pockets leave queued events to their feeder.

The reproduction's venue keeps every promise on seeds 1 to 5, with a p90 of 1.7, 3.6, 6.8, 3.1 and 1.8 s. It was not run with 500 phones.
