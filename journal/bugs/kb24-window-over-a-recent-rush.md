# KB24. With no server, a room that is opened soon after a rush shows only its last message

- **Status:** open
- **Found by:** the project's own simulations
- **Test:** `ProvedWindowTest.withNoServerAMembersPageOfARecentRushIsShown`, expected to fail
- **Cost:** none

**How it shows.** For ten minutes after a rush, a newcomer's window holds one message until the whole room has come. Nothing is lost or shown wrongly.

**Cause.** In a rush, messages do not cite each other, so a page cannot be proved whole. A member may lack much of a recent rush and not know it, so only a server's word counts.

**Why it is open.** To believe a member sooner would show a window with holes as whole, which `aPhonesPageOfARushMovesNoWindowAndAServersDoes` forbids. 
No rule at the newcomer can pass both tests. A member who has 30 of a rush's 60 messages holds the same events, and gives the same page, as one who has all of a rush of 30. Only the missing authors could tell the two apart, and they may be out of reach.
So the window is short, and the gap before it is marked. "Show what is here from before" shows the rest at once.
