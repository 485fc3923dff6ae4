# M88. After a late message, a deleted reaction stays in matrix-js-sdk

- **Status:** the SDK's own fault; edits no longer cause it
- **Found by:** a tester of the clients
- **Test:** expected to fail: `SdkLimitsIT.aReactionCanBeDeletedAfterAReading`
- **Cost:** none, since nothing was changed
- **Known issue:** once matrix-js-sdk has read a room again, as it does after a late message or a restart of its node, it goes on counting an earlier reaction or vote that is then deleted. The app is not affected. Start the client afresh before trusting a count.

**How it showed.** The SDK showed one reaction. An unrelated message came late, and the node had the client read the room again. The reaction was then deleted, and the SDK went on counting it.

**Cause.** The SDK counts the first copy of a reaction that it is given, and ignores any later one with that id (`Relations.addEvent`). It applies a redaction only to a copy that is in a timeline (`Room.applyRedaction`). A reading empties the timeline, so the copy that counts is then out of reach. A gap does the same with any server, but Harbor makes one after each late message.

**Fix.** None exists in the node that does not break another promise. Redacting every reaction before a reading would lose them all, since the SDK remembers their ids. Giving them new ids at each reading would make `messages` differ from one reader to the next. Without readings, late messages would stay out of order, which is worse.

**Whose fault it is.** `SdkOwnFaultsIT.itGoesOnCountingARedactedReaction` shows it with no node: a reaction, one ordinary gap, and a redaction.
Readings now follow [only what spoils the order](../stock-clients.md#a-reading-only-where-the-order-needs-one), and gaps. The way in which an edit reaches the SDK's copy of a message
does not help here, since it finds only events that are in a timeline.
