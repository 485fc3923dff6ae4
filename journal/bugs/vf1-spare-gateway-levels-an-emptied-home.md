# vf1. An empty gateway still made a home server that had lost events pass for level

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `CutGuardTest.norDoesAStandInWithThatHallsBadge`, `norDoesASpareIfTheWholeStoreIsLost`, `LostHomeTest`
- **Cost:** if a home server and a gateway both lose their folders at once, or a gateway first starts during a loss, the home server waits for its 15 minutes

**How it showed.** As in [ug8](ug8-an-empty-gateway-makes-a-loss-good.md), but the empty gateway ran on the hall's own badge, or the home server's store was empty.

**Cause.** The server counted its gateways by badge, and knows them only from the enrolments in its store.

**Fix.** It learns the badges again from the roll in `venue.events`, and a gateway itself remembers whether a whole home server has ever filled it ([the comparison of logs](../servers-compare-logs.md)).

**What failed.** Counting by device caused [wc3](wc3-restored-home-stays-catching-up.md) and [wc4](wc4-replaced-gateway-is-awaited.md). A note of the device that last served is lost with the store.
