# tb13. A private message was sealed without a member whom the page had shown

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `PrivateTalkIT.aMemberWhoWasShownGetsTheKeyAtAGatewayThatHasNotHeardOfHerOrHerDevice`
- **Cost:** An audience that has changed comes with up to 64 events more. If a host that is cut off cannot place an invitation, the writer's messages in that room wait until it can

**How it showed.** A page showed a new member's hello, moved to a gateway that lacked her invitation, and wrote. She could never read the message.

**Cause.** The page went on under its last epoch, which still fitted what that gateway knew.

**Fix.** An audience names its `grounds`, which are its invitations and enrolments, and comes with what those need. The page keeps them beside its own events' needs. When an answer drops a ground, the page asks whether the host holds it. If so, the host's word counts. If not, it is given them. An epoch is reused only for the audience that was last shown.

**Considered.** Letting the browser add devices to the host's audience by itself. That needs no placing, but the host could then not say that it knows the newcomer to be banned.
