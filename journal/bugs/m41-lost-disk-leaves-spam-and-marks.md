# M41. After a lost disk, a stock client kept spam or a false mark, or missed a message

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `StockGapTest.aBotIsToldOfAWithdrawnMessageThatReachesANewDiskAfterItsBan`, `aMarkComesOffAMessageThatANeighbourGivesBackToANewDisk`, `aCatchUpMissesNothingOnANewDiskThatHasTheSameEventsInAnotherOrder`
- **Cost:** a client that has followed a lost disk costs one more query for each of its rooms in a sync, until it logs in again

**How it showed.** A bot kept banned spam if the new disk got the ban first. "Only on this device" stayed on a message that a neighbour gave back. A bot that was half way through a catch-up missed a message, if the new disk had all the same events in another order.

**Cause.** The feed has nothing of an event that is rejected as it arrives, or of a delivery that was recorded on the lost disk. And only the latest arrival number in a token was checked against the disk.

**Fix.** For such a client the node redacts each rejected event that arrives, and takes the mark off each of the user's messages that comes back. Every number in a token is checked.

**Review.** The test of the mark fails without its part of the fix. The check of every number in a token was costly: [M52](m52-forged-token-reads-every-room.md), which is mended. No other attack was run.
