# vf1. An empty gateway still made a home server that had lost events pass for level

- **Status:** partly fixed
- **Found by:** an outside test of the fixes
- **Test:** `CutGuardTest.norDoesAStandInWithThatHallsBadge`; expected to fail: `norDoesASpareIfTheWholeStoreIsLost`
- **Cost:** a gateway's earlier device that is not revoked costs a home server 15 minutes after a loss
- **Known issue:** a home server whose store is lost, or is older than a hall's gateway, does not know of that gateway. A spare one that has never heard of the hall either makes it pass for level while the hall is cut off.

**How it showed.** As in [ug8](ug8-an-empty-gateway-makes-a-loss-good.md), but the empty gateway ran on the hall's own badge, or the home server's store was empty.

**Cause.** The server counted its gateways by badge, and knows them only from the enrolments in its store.

**Fix.** It counts them by device.

**To try.** Keep the gateways' devices beside the keys, as the order marks are. That was not built. It would not outlast the loss of the whole folder, where the only remedy is to wait for 15 minutes after every such loss.
