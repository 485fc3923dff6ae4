# P30. A node from a backup adds a slow sender's clock error to the room's order

- **Status:** open
- **Test:** `WrongClocksTest.norDoesAPhoneFromABackupSoTalkAcrossASplitStandsInTurn` (expected to fail)
- **Cost:** none measured
- **Known issue:** if a node is restored from a backup, and one of a room's last eight messages is from a device whose clock is slow, its next message can put that room's order ahead by that error; talk across a split is then not in the order of real time, and someone who changes hosts can have two messages reversed. Nothing is lost. Set wrong clocks right.

**How it showed.** With real processes, in a run of the outside check whose faults were restores, one after another. A gateway that had been restored 23 s before, and was connected, signed a guest's message just after one from a gateway whose clock was three hours slow.
The room's order jumped. The other gateway was then restored from a backup made a second before the jump, and 26 messages that it signed while alone came [before their senders' earlier ones](bug-p31-restored-alone-after-a-jump.md).

**Cause.** A node that has lost its order marks guesses the room's time from the last events, each with its age by the wall clock (`OrderClock.estimateAfterLoss`). A slow sender makes that age too high. [K7](bug-k7-p6-order-after-a-lost-disk.md) ended the guess only where the marks survive.
It is made for each device's first event in each room, even after the node has heard new talk there. The test passes if the slow clock is right, or if the marks are kept.

**Fix.** None yet.
