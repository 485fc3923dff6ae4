# xa7. A repeated join clears a member's unread messages and mentions

- **Status:** fixed
- **Found by:** an outside test of the core
- **Test:** `NotificationsTest.aRepeatedJoinClearsNoCountAndAJoinAfterALeaveDoes`
- **Cost:** none

**What should hold.** As in Matrix, a join by a member changes no count.

**How it showed.** Ben has 3 unread mentions. His client joins the room again, over a minute after his first join. `unread_notifications` goes from 3 and 3 to 0 and 0, also after a restart.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `StateChanges.mayBeUndone` signs the repeat, and `UnreadCounter.Tally` counts from `member().since()`, which is now the new join.

**Fix.** The count starts at `RoomView.startOfStay`, which goes back over repeated joins. It goes back over 64 at most, as every walk along a member's state does.
