# li7. After a crowd has moved, a block reaches their gateway minutes late

- **Status:** fixed
- **Found by:** an outside test of the system's limits
- **Test:** `AccountReplicationTest.aBlockComesBeforeTheMarksOfTwoThousandWhoHaveJustMoved`
- **Cost:** two requests and two digests for each record, where there was one

**How it showed.** Behind 2,000 people who had just moved, her block took 395 s to reach the gateway, over loopback.

**Cause.** Each person's 26 kB of marks went with her choices, in turn, and each batch was followed by a pause of 200 ms.

**Fix.** Choices and marks have a backlog each, and a share each of the node's thread, counted in bytes. Everyone's choices go first, and a full batch has no pause after it. In the same case her block now comes within a second.

**A wrong first form** counted a reading of choices as one step. A record of the last release is one note until its next write, so after an upgrade such readings would have filled the thread.

**What is left.** A first sync does not wait for her choices, so a new device can be shown a blocked person's talk for one round trip.
