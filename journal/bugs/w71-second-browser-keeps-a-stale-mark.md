# W71. A second browser went on saying "Only on this gateway" of a message that had reached home

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** "a message is not said to be only on one node once another has shown it", in `session.test.ts`
- **Cost:** none

**How it showed.** One person had the app open on a laptop and a tablet, at a gateway that was cut off. She wrote on the laptop, and closed it. The tablet moved to another gateway, and still marked the message 70 s after all nodes had it.

**Cause.** Only a later state replaced a delivery state. But a node gives none for an event that it got by sync, and a browser can ask only about events that it has signed itself.

**Fix.** When a node shows such an event without a state, the page forgets that it was only on one node. The message then has no mark, as after a reload. It is not marked as having left, since a node also gives no state for an event that it has restored from a damaged store, and may be the only one to hold.
