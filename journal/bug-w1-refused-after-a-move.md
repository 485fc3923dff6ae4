# W1. After a move between split halls, queued messages were refused for good, and the user's rooms vanished

- **Status:** partly fixed
- **Test:** `MovingIT.aReplyToWhatTheNextGatewayLacksGoesAfterTheHealWithNoTap`, `BrowserKeyTest.aHostThatLacksWhatTheUserHasSeenNeitherCutsNorRefusesForGood`, `roaming.test.ts`, `outbox.test.ts`; expected to fail: `roaming.test.ts`: "known issue: a reply keeps its quote…"
- **Cost:** the browser keeps the bytes of all its events; a reply whose target its host lacks for 60 s goes without the quote; a reaction whose target is missing may come after later messages
- **Known issue:** If a gateway lacks the message that a queued reply answers for a minute, the reply is sent as a plain message, without its quote. The app warns of that during the minute, and offers to stop.

**How it showed.** A gateway that lacked a reply's target, or the user's join, refused her message. It stayed "Not sent" after the heal, and held up all later ones.

**Cause.** The outbox took every 403 and 404 as final. The signer dropped a join once the home server had it, although a gateway that is cut off may not.

**Fix.** The browser drops nothing. A new host gets the last event of each room, and the whole room's log if that one waits. A 404 is never final. Each entry names the state events that let the user write it, and a host that lacks one answers 409 instead of 403, which is not final either. Nor is a full host, for a browser that can move. The row says what it waits for, and offers "Stop trying".

A target may be lost for good before any host drafted the reply. Waiting for ever would hold up all later messages, and letting them pass would break their order, so after a minute the text goes as a plain message. Reactions, edits and deletions wait apart, and hold up nothing. Both reproductions passed when they were run again.

**Review.** A split of two minutes, after which the target does arrive, costs a reply its quote for good, so the bug is only partly fixed. "Stop trying" raced with a try that was under way (W44). Left to try: ask the writer after the minute, instead of dropping the quote. A test fails when the fix's key line is taken out.
