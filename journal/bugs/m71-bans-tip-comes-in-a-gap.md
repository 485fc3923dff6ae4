# M71. A bot never heard the messages that a ban's tips brought back during a gap

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `StockGapTest.aBotHearsTheMessagesThatABansTipsBringBackInAGap`
- **Cost:** each page of a stock client's catch-up looks up the tips of the room's bans, and of the venue's; after such a gap a bot may be given twice those of the subject's messages that the ban does not name

**How it showed.** In an attack on [the fix of M53](m53-bot-misses-a-returned-message.md). A ban of someone with 1,000 messages came before most of them, so [a few were rejected until a later tip came](r83-ban-of-a-heavy-talker-hides-a-few-events.md). That tip came just before a restart, and the bot never heard eight messages.

**Cause.** After a gap, a room was searched for changed verdicts only if a power event had come. But a ban is placed before its tips, so a plain message can change older verdicts too. And the verdicts of that time were worked out with all the tips that had come since.

**Fix.** The room is also searched if a tip of one of its bans, or of a ban from the venue, has come since the client's token. An event that such a ban does not name counts as one that may have been rejected.

**Review.** Its test fails without the change to `Rooms.rejectedAt`. With the tips spread over four restarts, and the ban lifted before them, the bot still heard all 1,000 messages (`StockGapTest.soItDoesIfTheTipsComeOverSeveralGapsAndTheBanIsLifted`). Other users' events that rest on the subject's were considered from the code alone: a ban names the actions that they cite.
