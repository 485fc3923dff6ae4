# K27. Now and then a new phone takes over 20 s to post

- **Status:** partly fixed
- **Found by:** a review of the faults that the documents admitted
- **Test:** `NewcomerTest.ninetyNineOfAHundredHaveThreeSecondsToSpare`, `everyNewcomerHasPostedWithinTwentySeconds`; expected to fail: `everyNewcomerHasPostedInTimeThoughFramesAreLostInRunsOfEight`
- **Cost:** for its first 20 s, a new phone that is thousands of events behind sends every frame twice, on a lossy Bluetooth link with up to four neighbours
- **Known issue:** On one Bluetooth link that loses a tenth of its frames, a long run of losses can make a new phone need more than the promised 20 s until its first message reaches its neighbour. It did not happen in the last 50,000 runs with independent losses, but does to about one phone in 60 where frames are lost in runs of eight. Nothing is lost, and there is nothing to do but wait.

**How it showed.** Of 1,400 runs after 40,000 events, on seeds 1 to 700 with unicast and with broadcast, three took 20.3, 21.0 and 21.1 s.

**Cause.** Finding the room takes four round trips in a row, and the post one more flight. Each loss of one of the new phone's few frames costs 3 to 5 s.
On a connection, the neighbour often asked for the phone's enrolment only once the post had come, which cost a round trip more.

**Fix.** Once a new phone has heard how far behind it is, it sends each frame twice, and its enrolment unasked. Of 10,000 runs after 8,000 events, two now take over 20 s and six over 17 s. Before, it was two and 51 of 2,000.
In both late runs the neighbour's first beacons were lost, so that the phone began to fetch only after 9 and 12 s. Any number of frames in a row may be lost, so no design can meet a deadline every time.
After later changes to sync, none of 50,000 runs was late. Which change did that was not traced. The test of 5,000 seeds is therefore no longer expected to fail.
Where the same tenth is lost in runs of eight on average, 5 of 300 runs were late, and the worst took 89 s. In runs of four, none of 300 was.

That change made `aRoomThatIsJoinedInMidCatchUpGoesAheadOfWhatIsOnOrder` miss by 0.8 s, because the request that names a newly joined room was lost three times in a row. It now goes twice until it is answered.
That test still misses on about one seed in 16, as it did before, for a reason that was not traced.
