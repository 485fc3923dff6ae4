# M82. With `timelineSupport`, matrix-js-sdk misplaces a late message, or never shows it

- **Status:** partly fixed; the rest is the SDK's own fault
- **Found by:** a tester of the clients
- **Test:** `StockSyncTest.whatCameLateInAGapIsNotHiddenInTheEndOfTheRoom`; expected to fail: `SdkLimitsIT.withTimelinesALateMessageMovesToItsPlace`
- **Cost:** after a gap that held a late message, or over 64 events of a room, any stock client shows those at the bottom for one sync, and is then told to read again
- **Known issue:** a program that starts matrix-js-sdk with `timelineSupport` keeps a late message at the bottom, and can fail to show it after a second late message or a node's lost disk, or if it came while the client had its user out of the room. In any program, a late reply in a thread can be out of place or missing, and scrolling that thread can throw. The node has it. Call `client.setCanResetTimelineCallback(() => true)`, or start the client afresh.

**How it showed.** A message that belonged second of 48 stayed at the bottom. If it reached the node during a restart, it was never shown.

**Cause.** With that option the SDK keeps its old timeline through a reading, unless the program's `setCanResetTimelineCallback` allows the reset. It then never moves an event that it holds, and drops whatever comes before one of those in a limited timeline.

**Fix.** If a gap may hide a late event, what arrived is appended first and the reading follows, as was already done for a client that holds a mark. `StockClientStoriesIT` had asked for the right order in the very sync that brings the new message. It now asks that the late one is there by then, and that the order follows.

Appending after the reading was tried first. The message then lay in a timeline of its own, which the SDK never joined to the others. The same can still happen if nothing but late messages comes between two readings, or after a lost disk.

The SDK keeps a thread's old timelines in the same way, whatever the program's options. A tester showed that a late reply is then missing after a restart, and that scrolling the thread throws.

No acceptable fix is known for the rest. A node cannot tell this client from one that forgets, so it cannot leave out the readings. Two things move an event that the SDK holds. Repeating the later events under new ids, as in [the trials](../stock-clients.md), breaks replies and makes bots act twice. An empty `next_batch` before the reading worked when a tester tried it in a proxy, but it takes every client's token away, so a bot that stopped just then would miss messages.

**Review.** In the audit's seed 76001, this fix gave a room that was new to the client with a hole in it, until the next sync. Where the user's join is new, the reading now comes at once, as before: `itIsReadAtOnceHoweverMuchHasComeWithTheJoin`.

That exception at first took any new join for a first one. So if the user left and joined again during a gap, a late message was again never shown, as a tester found. It now holds only if the user was out of the room at the client's token: `norIsItIfTheUserLeftAndJoinedAgainInThatGap`, and with the SDK `SdkGapsIT.withTimelinesALateMessageIsShownThoughItsReaderLeftAndJoinedAgain`.

**What is left.** The cases above that have no acceptable fix. A client that has seen its user leave is one of them: it lacks what was said meanwhile, so it must read the room at once, or it would show a hole.

**Whose fault it is.** `SdkOwnFaultsIT.withTimelinesItIgnoresTheOrderOfAPage` shows it with no node, in three answers that any federating server may give: a delayed message at the end of a sync, a gap, and a page in the true order.
The SDK follows that page without `timelineSupport`, and ignores its order with it.
