# KB24. With no server, a room that is opened soon after a rush shows only its last message

- **Status:** open
- **Found by:** the project's own simulations
- **Test:** `ProvedWindowTest.withNoServerAMembersPageOfARecentRushIsShown`, expected to fail
- **Cost:** none

**How it shows.** For ten minutes after a rush, a newcomer's window holds one message until the whole room has come. Nothing is lost or shown wrongly.

**Cause.** In a rush, messages do not cite each other, so a page cannot be proved whole. A member may lack much of a recent rush and not know it, so only a server's word counts.

**Why it is open.** To believe a member sooner would show a window with holes as whole, which `aPhonesPageOfARushMovesNoWindowAndAServersDoes` forbids. A member would have to prove that it is level with everyone who spoke. Nothing was built.
