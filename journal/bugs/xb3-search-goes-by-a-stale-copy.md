# xb3. Search shows a deleted text, and misses the present one

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `returning.test.ts`, "after a long absence"
- **Cost:** one or two requests for each hit that was edited before a gap in the page's syncs

**What should hold.** Search finds the present words of a message, and never deleted ones.

**How it showed.** Mia has read two messages that were each edited once, and is on the list of rooms. Her phone is off the Wi-Fi while their author deletes one, edits the other again, and 4,400 more are said. She is back online, and searches: "5550123" gives the deleted message's text, "Luigi" gives the replaced words, and "Sakura", the present words, gives 0 results. With 1,200 the page loads the gap, and is right.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `web/chat/rooms/Finder.ts`: `ask` drops the node's hit, and `unshown` supplies the page's own, for any loaded message that `isAmended`. Neither asks `timeline.covers`, and only an open conversation refreshes what lies before a `limited` sync (as in cx8).

**Fix.** Where the timeline does not cover the page's copy, the search asks the host about that message. The copy stands only if the host lacks the message, or lacks the edit and has neither a later one nor a deletion. Reading the whole gap first would also be right, but in a large room that is a day's talk.
