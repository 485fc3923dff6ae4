# M53. A bot never heard a message that was rejected as it came, and accepted during a gap

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `StockGapTest.aBotHearsAMessageWhoseBanLosesToADemotionInAGap`, `StockGapTest.aBotHearsAMessageThatWasRejectedAsItCameAndIsAcceptedInAGap`
- **Cost:** after a gap with a power event, the room is resolved again for each page of the search; a stock client's token has up to four more numbers; a bot may be given a message twice after an overdraft, or after four gaps within one catch-up

**How it showed.** A message came under a moderator's ban, and was rejected. The moderator's demotion then overruled the ban, and the node restarted before the bot's next sync. The bot never heard the message.

**Cause.** After a gap a stock client is given what has arrived since its token, and told of what is withdrawn. This message was neither.

**Fix.** The token remembers where each unfinished gap began (`GapStarts`). The search for withdrawals also resolves the room with only the events that had arrived by then (`History.rejectedAt`), and gives what was rejected then and is accepted now.
The time of an overdraft is not recorded, so both possibilities are tried.

**Review.** A plain message that changes older verdicts got round the search: [M71](m71-bans-tip-comes-in-a-gap.md).
