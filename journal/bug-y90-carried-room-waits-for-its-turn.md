# Y90. Under heavy talk, one missed event of a room that a phone only carries can stay missing for minutes

- **Status:** open
- **Test:** expected to fail: `BusyVenueTest.soItDoesWhateverTheSeed`
- **Cost:** none, since nothing was changed
- **Known issue:** Under heavy talk, a phone can lack a message or two of a room that it has not joined for nearly three minutes, though the air is free. If its user joins that room, they come within 20 s. Nothing is lost.

**How it showed.** `BusyVenueTest.aSmallCrowdKeepsUpWithRoomsThatItOnlyCarries` failed after an unrelated change of event bytes. At 7db9d505 it misses on 10 seeds of 100, and at a24cbbd7 on 3. So any change to sync or to events can turn it red.

**Cause.** No phone is behind. One, or a feeder with its children, lacks one or two events. On nine of the ten seeds they were said in the talk's first 25 s, while the phones were still choosing feeders.
A swamped phone compares only one carried room in a round of 6 s, and the receipts in every fourth. With ten rooms a turn comes every 80 s. It is passed over while anything of that room is queued, and a child gains nothing from a feeder that has the same hole.

**Tried.** With up to four carried rooms in a round, in a crowd of 16 to 48, none of 200 seeds missed at 7db9d505. That change has not been run against the other simulated tests, so it is not made yet.
