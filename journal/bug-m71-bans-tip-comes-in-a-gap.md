# M71. A bot kept a banned user's message if the ban's last tip came during a gap

- **Status:** fixed
- **Test:** `StockGapTest.andOfOneThatWasWithdrawnWhenABansLastKeptMessageCameInAGap`
- **Cost:** each page of a stock client's catch-up looks up the tips of the room's bans, and of the venue's

**How it showed.** In an attack on [the fix of M53](bug-m53-bot-misses-a-returned-message.md). A ban came without its tip, and so kept a message that its moderator had not seen. The tip came just before a restart, and withdrew that message. The bot was never told, since over 256 events had followed it.

**Cause.** After a gap, a room is searched for withdrawals only if a power event has come. But [a ban is placed before its tips](bug-p25-ban-before-its-tip.md), so a plain message can change older verdicts too.

**Fix.** The room is also searched if a tip of one of its bans, or of a ban from the venue, has come since the client's token.
