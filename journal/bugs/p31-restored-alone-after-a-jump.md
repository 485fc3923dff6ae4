# P31. A node from a backup that stays alone can put new messages before their senders' earlier ones

- **Status:** no fix exists
- **Found by:** the independent check of the promises
- **Test:** `WrongClocksTest.ifNobodyComesInThatMinuteItsNewMessageIsOrderedFirstEverywhere`, of the limit
- **Cost:** none measured
- **Known issue:** if a wrong clock has put a room's order ahead since a backup was made, and the node that is restored from it reaches no other for over a minute, what it signs while alone can come before its users' earlier messages. Nothing is lost. Connect a restored node before people use it.

**How it showed.** In the run that showed [P30](p30-restored-node-adds-a-slow-clocks-error.md), which caused the jump there.

**Cause.** The node is in the very state of one that never signed the earlier messages. [K7](k7-p6-order-after-a-lost-disk.md) shows that it must either refuse for as long as it is alone, or sometimes be out of order.

**Fix.** None can exist. It refuses for a minute, which is [the bound](k6-refusals-without-end.md).

**Five other tests had no jump.** `WrongClocksTest` set a running phone's clock a day ahead, which no longer moves the order. That phone now reboots, the jump is asserted, and all five still pass.

**Could the bound be given up?** It was proposed to keep a restored host read-only until it meets the home server, or its operator releases it. The argument above does not rest on the 150 s. It holds for any finite wait, since a split can last longer, and a release is just such a wait, ended by someone who knows no more than the node. So the choice is between the order of a few messages and a hall that cannot talk while the internet is down, which is what Harbor is for. A refused message is stored on no node, whereas a misplaced one is stored, delivered and shown alike everywhere. We keep the promise that protects data.

Nor can a change of the rules help. A new message could be marked "after all my earlier ones", but its place would then depend on which of those a node holds, and it would swap with other people's messages as they came.
