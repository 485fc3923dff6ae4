# ub5. A bot heard nothing of a second stay that began and ended between two syncs

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `BotTest.hearsASecondStayThatBeganAndEndedBetweenTwoSyncs`
- **Cost:** none

**How it showed.** A bot that had left a room joined again, and was kicked before its next sync. That sync did not name the room.

**Cause.** A sync compares memberships, and "left" equalled "left". TB9's fix had compared the event too, but only for invitations.

**Fix.** The event is compared for every membership but "joined", whose timeline tells the rest.
