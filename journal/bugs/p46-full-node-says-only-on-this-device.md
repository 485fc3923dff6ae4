# P46. A full node says "only on this device" of messages that have left

- **Status:** fixed
- **Found by:** a tester of the core
- **Test:** `CustodyTest.aFullNodeSaysThatAMessageHasLeftOnceItHas`, and the two that follow it
- **Cost:** one byte in `keys/order` for each event at the peak of what was unsent

**How it showed.** An offline gateway took 550 messages until its disk was full. When the internet returned, the home server showed them all within 3 s, and a minute later the gateway still gave `only_on_this_device`. With room, it said `reached_home` within 3 s.

**Cause.** A delivery state is a row in the store, so `Replica.write` drops receipts while it cannot store. Nor can the node take in the events that carry the home server's receipts, or the enrolment with which to check a new neighbour's.

**What was tried.**

- Writing the receipts alone, since they take far less room than events. On a disk that was really full, the gateway's answer stayed the same.
- Showing them from memory. The test then passes, but the state goes back at a restart, which is promised never to happen. `CustodyTest.aFullNodesStateDoesNotGoBackAtARestartAndMovesOnOnceThereIsRoom` catches that.

**Why no fix exists for a disk that takes no write.** Take two runs in which the disk fills. In one a receipt then comes, and in the other nobody ever gets the message. Both nodes restart alone, with the same bytes on their disks, so they give the same state.
The second must not say that the message has left. So the first does not either, and if it had said so before the restart, its state has gone back.

**Fix.** Most full disks still allow a write in place, and the order marks are already written so. A node sets aside a record there for every 32 unsent events (`LeftMarks`). While its store is full, it notes in them which events have left, syncs them, and only then says so. The first commit after that moves the news into the store. So the state moves on, and never goes back.

A first design kept one bitmap and a fingerprint of the list that it referred to. A power cut between two records could then have paired new bits with an old list, and called an unsent message sent. Each record now has a hash of the very ids that it names.

**What is left.** The proof above still covers a file system that copies on write, where the state stands still. Of its two promises we keep the one that a state never goes back: a user may delete their own copy on the strength of it. A full node also cannot check a stranger's receipt, for want of room for the enrolment.
