# M91. A stock client kept "only on this device" on a message in a room that its user had left

- **Status:** partly fixed
- **Found by:** a tester, by reading the code
- **Test:** `StockSyncTest.aMarkIsTakenOffInARoomThatItsAuthorHasLeft`, `StockGapTest.aMarkComesOffInAGapAfterItsAuthorHasLeftTheRoom`
- **Cost:** a sync lists such a room under `leave` once more
- **Known issue:** if a user is banned from a room and their node restarts while their stock client is away, that client can go on marking a message there as "only on this device". Start the client afresh.

**How it showed.** A user wrote while alone and left the room. The message was then delivered, and its mark stayed.

**Cause.** Marks were taken off only in joined rooms.

**Fix.** Where a client's token says that it holds a mark in a former room, the redaction comes in that room's part of `leave`. After a gap, that is done for the user's last 256 events there.

**What is left.** A tester found that the mark stays after a ban and a restart, probably because only accepted messages are looked at after a gap. No test shows this yet.
