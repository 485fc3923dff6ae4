# P31. A node from a backup that stays alone can put new messages before their senders' earlier ones

- **Status:** no fix exists
- **Found by:** the independent check of the promises
- **Test:** `WrongClocksTest.itKeepsItsOrderThoughNobodyComesInThatMinute` (expected to fail)
- **Cost:** none measured
- **Known issue:** if a wrong clock has put a room's order ahead since a backup was made, and the node that is restored from it reaches no other for over a minute, what it signs while alone can come before its users' earlier messages. Nothing is lost. Connect a restored node before people use it.

**How it showed.** In the run that showed [P30](bug-p30-restored-node-adds-a-slow-clocks-error.md), which caused the jump there.

**Cause.** The node is in the very state of one that never signed the earlier messages. [K7](bug-k7-p6-order-after-a-lost-disk.md) shows that it must either refuse for as long as it is alone, or sometimes be out of order.

**Fix.** None can exist. It refuses for a minute, which is [the bound](bug-k6-refusals-without-end.md).

**Five other tests had no jump.** `WrongClocksTest` set a running phone's clock a day ahead, which no longer moves the order. That phone now reboots, the jump is asserted, and all five still pass.
