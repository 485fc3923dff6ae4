# ph1. A window passed for whole without the other side of a split

- **Status:** fixed
- **Found by:** a simulated outage among latecomers
- **Test:** `BranchesTest`, `ProvedWindowTest.theOtherSideOfASplitIsMissedHoweverOldItsLastWordIs` and the one after it
- **Cost:** four bytes in a message that cites a branch. After a split into many parts, a window can need a keeper's word, as over a rush

**How it showed.** A newcomer's window lacked the 40 messages that remote members had written during an outage.

**Cause.** A branch with old clocks was never among the last 16 messages, so nothing cited it, and it left no loose end.

**Fix.** [Talk cites a branch however late it came](../citing-late-branches.md).
