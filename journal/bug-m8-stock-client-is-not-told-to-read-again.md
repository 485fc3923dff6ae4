# M8. A stock client is not told to read again, so banned spam stays and late messages are lost

- **Status:** partly fixed
- **Test:** `StockGapTest.aVenueBanTakesSpamOutOfASmallRoomOnABusyNode`, `aJoinSignedAfterAWipeHidesNoMessage`, `aMarkFromBeforeAWipeHidesNoMessage`, `aReadingOfOneRoomHoldsBackNoNewsOfAnother`; expected to fail: `aBotIsToldOfAnOldMessageThatWasWithdrawnInAGap`
- **Cost:** one more sync when a user comes back to a room
- **Known issue:** matrix-nio and Hydrogen keep showing a withdrawn message if it was withdrawn while their node restarted, or by a venue ban on a busy node, and lies more than 256 events back. Log in again.

**How it showed.** A venue ban on a busy node left the spam in a small room. After a wipe, a late message was dropped if the user joined anew, or if the token still held the mark of a lost message. The audit's seed 20106 was the last case.

**Cause.** `StockClientAdapter` took any own join among a room's last events for a new one, and so saw no gap. It never cleared the mark of a message that no longer existed.

**Fix.** A room is new to a client only if the user's first join arrived after its token, on the disk that it has always followed. Anything else is a gap, which is handled as in [H9](bug-h9-bot-misses-a-late-message.md).
After a gap the mark is cleared unless something is unsent, and the withdrawn messages among the room's last 256 events are redacted for the clients that never read again.
A reading of one room also held back the news of all others for one sync, which the audit saw on seed 61801. It now lets that news go first, for 30 s at most. The three reproductions pass.

What is left is an older message that was withdrawn in a gap, for nio and Hydrogen. Verdicts are not stored, so the node cannot list what was withdrawn since a token. It could page through the talk of the subjects of the sanctions that arrived since.
