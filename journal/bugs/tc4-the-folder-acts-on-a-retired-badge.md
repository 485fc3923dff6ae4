# tc4. After a desk had replaced a badge, `venue make` and `venue revoke` acted on the dead one

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `TwoDesksTest.theFolderActsOnTheBadgeThatADeskGaveHer`, `aWalkInWhoIsListedLaterKeepsHerBadge`; `OneBadgeEachTest`
- **Cost:** an event of about 300 bytes for each badge from a desk and each replacement. `venue list` and `venue revoke` read one more copy of a store

**How it showed.** Both reported success, and her working badge was neither promoted nor revoked. `venue list` showed the dead one as valid, and a walk-in who was later listed got a second badge. It is also known as ap55.

**Cause.** Only the desk's ledger tied the two badges, and the commands did not ask the history whether a badge was retired.

**Fix.** Now [the history ties a person's badges](../one-holder-many-badges.md). `venue make` takes the desk's badge for hers and prints no dead code. `venue revoke` refuses the dead badge, and names the working one.

**Not chosen.** A new badge for someone whom a desk has revoked and not replaced. She may have been sent away, so a note says how to give her one. A walk-in who gave no email cannot be told from a listed namesake who has one, so the namesake gets a badge, and a note names both.
