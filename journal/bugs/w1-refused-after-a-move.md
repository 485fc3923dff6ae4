# W1. After a move between split halls, queued messages were refused for good, and the user's rooms vanished

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `MovingIT.aReplyToWhatTheNextGatewayLacksGoesAfterTheHealWithNoTap`, `BrowserKeyTest.aHostThatLacksWhatTheUserHasSeenNeitherCutsNorRefusesForGood`, `aMessageCanTakeAPlaceThatWasKeptBeforeLaterOnes`, `roaming.test.ts`: "a reply keeps its quote and its place…", "a reply whose target never comes…", `outbox.test.ts`
- **Cost:** the browser keeps the bytes of all its events; the client API gains `chat.harbor.at`; a reply that waited for its target is inserted late, like a message from across a split, so it can appear after its writer's later ones have; a reaction whose target is missing may come after later messages

**How it showed.** A gateway that lacked a reply's target, or the user's join, refused her message. It stayed "Not sent" after the heal, and held up all later ones.

**Cause.** The outbox took every 403 and 404 as final. The signer dropped a join once the home server had it, although a gateway that is cut off may not.

**Fix.** The browser drops nothing. A new host gets the last event of each room, and the whole room's log if that one waits. A 404 is never final. Each entry names the state events that let the user write it, and a host that lacks one answers 409 instead of 403, which is not final either. Nor is a full host, for a browser that can move. The row says what it waits for, and offers "Stop trying".

Reactions, edits and deletions whose target is missing wait apart. So does a reply: the browser keeps a time in the order for it, later messages go ahead with later times, and once the target has come the reply is drafted at the kept time. So it has its quote and its place, and holds up nothing. Both reproductions passed when they were run again. The one of the reply stops when the later message has arrived, so it was also run with a wait for the reply, which came in its place.

**If the target never comes.** It may be lost for good before any host drafted the reply, and no node can tell that from a split that has not ended yet. A reply cannot show before its target, so either the text may wait for ever, or at some time it goes without the quote. That is the writer's choice: the row offers "Send without it" and "Keep waiting". If she makes none, it goes after 15 minutes, as the row says, since a message must arrive with no tap. At first that time was one minute, with no choice. It is still one minute, now with the choice, for a phone's own node or a hosted device. Those lack a target only after losing their disk, and can keep no place, so later messages wait behind the reply.

**Review.** Two other orders broke the kept place, and both are mended: a reply that is begun before the move ([W60](w60-reply-placed-before-its-target.md)), and two tabs that try one reply ([W63](w63-two-tabs-swap-a-reply.md)).
