# tb2. A private message was sealed without a device that the page had announced

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `PrivateTalkIT.aMemberWhoWasShownGetsTheKeyAtAGatewayThatHasNotHeardOfHerOrHerDevice`
- **Cost:** see tb13

**How it showed.** A page announced a member's new device, moved to a gateway that lacked it, and wrote. That device could never read the message.

**Cause.** The page could tell a host only whom to leave out, and took a smaller audience in silence.

**Fix.** As for [tb13](tb13-a-seen-member-is-left-out.md): the page keeps its readers' enrolments, and gives them to a host that lacks them.
