# W50. A quote went on showing a withdrawn message that the page had not loaded

- **Status:** fixed
- **Found by:** the independent check of the promises
- **Test:** `ModerationIT.aQuoteOfAMessageThatIsNotLoadedGoesWhenThatIsWithdrawn`
- **Cost:** none measured

**How it showed.** In the outside check's seed 4103, `chat.harbor.reply_to_withdrawn` differed between two pages of one history. That is no fault of the node: it works the flag out at each reading, a ban came between the two, and the next sync names the target as withdrawn, whether or not the client has read it. The app does not use the flag. But asking whether a client could stay stale found this: a reply's quote kept the text of a banned user's message until the room was opened again.

**Cause.** A quote fetches its message by itself if that lies before the loaded history. The timeline dropped a sync's word of a withdrawal for any event that it did not hold, so the quote was never fetched again. Pins and the urgent banner read messages in the same way.

**Fix.** The timeline keeps those ids, and whatever shows such a message fetches it again.
