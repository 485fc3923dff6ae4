# KC11. The last talk before a lost badge is hidden where the order runs ahead

- **Status:** fixed
- **Found by:** the audit, which excused it
- **Test:** `UnwitnessedTalkTest.aLostBadgesLastTalkIsFoldedThoughTheRoomsOrderRunsAhead`
- **Cost:** version 6 of the rules. Whoever finds a lost phone and modifies its client can put folded text at the room's end, and not only in its past, until the badge is revoked as stolen

**Cause.** Talk had to come before the act both by its date and by its place in the order. A revocation or a retirement is in the venue's room, so its time has none of this room's lead.

**Fix.** Against an act on the whole venue, only the date counts. The audit's excuse is gone.

Naming each room's lead in the revocation would have kept the second test, but the command that signs one may not hold the room, or know its present lead.
