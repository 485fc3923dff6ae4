# P46. A full node says "only on this device" of messages that have left

- **Status:** open
- **Found by:** a tester of the core
- **Test:** expected to fail: `CustodyTest.aFullNodeSaysThatAMessageHasLeftOnceItHas`
- **Cost:** none, since nothing is changed
- **Known issue:** While a node's disk is full, it goes on saying "only on this device" of messages that left after it filled, even if the home server shows them. Nothing is lost, and it never says wrongly that a message has left. It corrects itself once there is room and a neighbour.

**How it showed.** An offline gateway took 550 messages until its disk was full. When the internet returned, the home server showed them all within 3 s, and a minute later the gateway still gave `only_on_this_device`. With room, it said `reached_home` within 3 s.

**Cause.** A delivery state is a row in the store, so `Replica.write` drops receipts while it cannot store. Nor can the node take in the events that carry the home server's receipts, or the enrolment with which to check a new neighbour's.

**What was tried.**

- Writing the receipts alone, since they take far less room than events. On a disk that was really full, the gateway's answer stayed the same.
- Showing them from memory. The test then passes, but the state goes back at a restart, which is promised never to happen. `CustodyTest.aFullNodesStateDoesNotGoBackAtARestartAndMovesOnOnceThereIsRoom` catches that.

**Why no fix exists for a disk that takes no write.** Take two runs in which the disk fills. In one a receipt then comes, and in the other nobody ever gets the message. Both nodes restart alone, with the same bytes on their disks, so they give the same state.
The second must not say that the message has left. So the first does not either, and if it had said so before the restart, its state has gone back.

**What is left.** Most full disks still allow a write in place. Room could be set aside for receipts beforehand, outside the store, as a second source of delivery states for all that reads them. That has not been built, and it would not help on a file system that copies on write.
