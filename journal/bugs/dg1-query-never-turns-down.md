# dg1. With no server, a query never turned down to a member in the same branch

- **Status:** fixed
- **Found by:** an outside test of phones that start with only their own rooms, in the simulator
- **Test:** `StrangersBetweenTest.twoMembersOfOneBranchFindEachOtherWithNoServer`
- **Cost:** where upstream has no keeper, each relay on the way may ask one more child. Relayed answers in `small-rooms` rose by up to a tenth while its gateway was down, and by 70% in the minute in which names are compared

**How it showed.** Two members hung from one stranger, who hung from another. One had a message that a server had confirmed, so it was no cargo. The other still lacked it after two hours.

**Cause.** A relay with an upstream passed queries only there. The root may not send one back to the side from which it came, so it answered as a stranger, and every relay handed that down.

**Fix.** When upstream has answered and has no keeper, the relay asks one subscribing child, other than the askers, and passes on the better answer (`Responder.childToTry`). Pages and offers go the same way.
The names of a room's people had the same fault even at the root, since nobody subscribes to that topic: they now follow the room's subscriptions.

**Not done.** To ask every child would search a room's whole tree for each query, just when nobody in it is a keeper, as at a crowd's start. After a silent upstream no child is tried, since the asker's patience is then nearly spent.
