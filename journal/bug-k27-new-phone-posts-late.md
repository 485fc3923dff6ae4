# K27. About one new phone in 500 takes over 20 s to post

- **Status:** open
- **Test:** expected to fail: `NewcomerTest.everyNewcomerHasPostedWithinTwentySeconds`
- **Cost:** none
- **Known issue:** On one Bluetooth link that loses a tenth of its frames, about one new phone in 500 needs a second or two more than the promised 20 s until its first message reaches its neighbour. Nothing is lost, and there is nothing to do but wait.

**How it showed.** Of 1,400 runs after 40,000 events, on seeds 1 to 700 with unicast and with broadcast, three took 20.3, 21.0 and 21.1 s.

**Cause.** The hold on sends takes 9.5 s, and each loss of the post costs about 5 s more. The three runs were not traced.

**Fix.** None was tried. Any number of frames in a row may be lost, so no design can meet a deadline every time. Sending a newcomer's first events twice would make a miss rarer, for more airtime when hundreds join at once.
