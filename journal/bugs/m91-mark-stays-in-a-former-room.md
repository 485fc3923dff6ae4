# M91. A stock client kept "only on this device" on a message in a room that its user had left

- **Status:** fixed
- **Found by:** a tester, by reading the code
- **Test:** `StockSyncTest.aMarkIsTakenOffInARoomThatItsAuthorHasLeft`, `StockGapTest.aMarkComesOffInAGapAfterItsAuthorHasLeftTheRoom`, `soItDoesAfterABan`, `SdkGapsIT.aMarkComesOffAfterABanAndARestart`
- **Cost:** a sync lists such a room under `leave` once more

**How it showed.** A user wrote while alone and left the room. The message was then delivered, and its mark stayed.

**Cause.** Marks were taken off only in joined rooms.

**Fix.** Where a client's token says that it holds a mark in a former room, the redaction comes in that room's part of `leave`. After a gap, that is done for the user's last 256 events there.

**Review.** A tester found that the mark stayed after a ban and a restart. The ban withdraws a message that has not left, and only accepted messages were looked at after a gap. A client is not told of withdrawals in a former room, so there the withdrawn ones now count too.
