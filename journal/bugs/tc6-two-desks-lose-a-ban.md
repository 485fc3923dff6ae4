# tc6. A ban was lost when two desks had each replaced one of a person's badges

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `TwoDesksTest.aBanFollowsThroughReplacementsAtTwoDesks`; `OneBadgeEachTest`
- **Cost:** that of tc4

**How it showed.** The ban on her first badge went to her dead second one, and her third joined the room.

**Cause.** Each desk followed only its own ledger.

**Fix.** Now [the history ties a person's badges](../one-holder-many-badges.md). A retirement hands on to her oldest badge that still works, from all that came before it.

**Not chosen.** Handing on to her newest badge. A demotion of the one in between would then be lost, since the newest had been decided about already.
