# vf1. An empty gateway still made a home server that had lost events pass for level

- **Status:** partly fixed
- **Found by:** an outside test of the fixes
- **Test:** `CutGuardTest.norDoesAStandInWithThatHallsBadge`, `norDoesASpareIfTheWholeStoreIsLost`
- **Cost:** see [wc4](wc4-replaced-gateway-is-awaited.md)
- **Known issue:** a home server whose store is lost, or is older than a hall's gateway, does not know which device served that hall. An empty stand-in with the hall's badge makes it pass for level while the hall is cut off.

**How it showed.** As in [ug8](ug8-an-empty-gateway-makes-a-loss-good.md), but the empty gateway ran on the hall's own badge, or the home server's store was empty.

**Cause.** The server counted its gateways by badge, and knows them only from the enrolments in its store.

**Fix.** It notes which device serves each badge, and learns the badges again from the roll in `venue.events` ([wc3](wc3-restored-home-stays-catching-up.md)).

**To try.** Keep the gateways' devices beside the keys, as the order marks are. That was not built. It would not outlast the loss of the whole folder, where the only remedy is to wait for 15 minutes after every such loss.
