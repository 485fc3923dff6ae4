# dg2. To give one receipt, a stranger copied the room's past, and that jammed the floor

- **Status:** fixed
- **Found by:** an outside diagnosis of phones that hold only their own rooms
- **Test:** `StrangersReceiptsTest`, `DepositsTest`, `PledgesTest.aDepositStaysWithoutItsPastUntilAServerHasSignedForIt`
- **Cost:** three new items, which earlier versions skip. A stranger's receipt takes up to two more round trips, and a commit. It no longer covers a past that a server has, so a member whom the stranger meets away from all servers shows the message only once she has that past

**How it showed.** A phone among three strangers said one thing in a room where it had said 600. That took 336 kB in six minutes, and the message had still not left.
In `overnight`, phones stored more than twice as many old messages of other people's rooms as of their own, and views differed at the end.

**Cause.** A receipt stood for the event's whole past. A stranger that was pressed for one walked that past, a link for each round trip, and never stopped. The claimant turned to other peers, and each began the same walk.

**Fix.** Only the claimant knows what is at risk, so it now names that: see [deposits](../../docs/carrying.md#deposits). The stranger stores and pledges those events without placing them.
The same story takes 28 kB, nearly all of it idle traffic, and the message leaves in 1 s.

**What was weighed and dropped.**

| Option | Why not |
| --- | --- |
| No fetch in a crowd | Messages among strangers never leave |
| Ration the walk, and end it with the claims | A long past still never gets its receipt |
| Stop at own events that have left once | Their holder may be gone, and the next loss then takes a message that had a second holder. The second test of `StrangersReceiptsTest` is that story |
| Stop only at what a home server has signed for | A phone has such proof only for its own events, so one reply to a talkative person brings the whole copy back |
| Stop at whatever is not cargo | A message that was pulled just before its author was lost would have no second holder. So the eight nearest go along |

**What is left.** Beyond those eight, the claimant believes an unsigned `Delivered`. A badge holder who forges it can shorten a deposit, as one can already give a receipt and keep nothing.

The simulator's audit of "left" demanded one other disk with the whole past. It now demands that each event of that past has been synced by another node.
