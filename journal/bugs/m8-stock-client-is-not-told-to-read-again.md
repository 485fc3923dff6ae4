# M8. A stock client is not told to read again, so banned spam stays and late messages are lost

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `StockGapTest.aVenueBanTakesSpamOutOfASmallRoomOnABusyNode`, `aJoinSignedAfterAWipeHidesNoMessage`, `aMarkFromBeforeAWipeHidesNoMessage`, `aReadingOfOneRoomHoldsBackNoNewsOfAnother`, `aBotIsToldOfAnOldMessageThatWasWithdrawnInAGap`, and with the real clients `StockClientStoriesIT.losesTheSpamAndLearnsTheNameOfABusyRoomAfterItsNodeWasAway`
- **Cost:** one more sync when a user comes back to a room; after a gap that held a sanction, one more for each 1,000 events of the room

**How it showed.** A venue ban on a busy node left the spam in a small room. After a wipe, a late message was dropped if the user joined anew, or if the token still held the mark of a lost message. The audit's seed 20106 was the last case.

**Cause.** `StockClientAdapter` took any own join among a room's last events for a new one, and so saw no gap. It never cleared the mark of a message that no longer existed.

**Fix.** A room is new to a client only if the user's first join arrived after its token, on the disk that it has always followed. Anything else is a gap, which is handled as in [H9](h9-bot-misses-a-late-message.md).
After a gap the mark is cleared unless something is unsent, and the withdrawn messages among the room's last 256 events are redacted for the clients that never read again.
A reading of one room also held back the news of all others for one sync, which the audit saw on seed 61801. It now lets that news go first, for 30 s at most. The three reproductions pass.

An older message may have been withdrawn in the gap too, and verdicts are not stored. So if a power event or a venue's sanction arrived in the gap, the node goes through the room in order of arrival, 1,000 events in each sync, and redacts all that is withdrawn.

**Review.** `StockFaultsTest` puts the model of a client through random restarts, old and empty disks, late messages, bans, unsent messages and lost responses. It showed the old withdrawals, which the first fix had left, and [M41](m41-lost-disk-leaves-spam-and-marks.md) and [M42](m42-old-mark-stays.md). The tests above fail on the old code.
