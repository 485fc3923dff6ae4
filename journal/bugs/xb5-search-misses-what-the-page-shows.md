# xb5. Search gives "0 results" for a message that is on the screen

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `returning.test.ts`, "a search finds what the page shows"
- **Cost:** none

**What should hold.** Search finds what the page shows, or says that its answer may be incomplete.

**How it showed.** West is cut off. At East, Mia reads a message in the Lobby. East dies, and her page moves to West. At West the message stays in the conversation. A search for its word says "0 results", as a whole answer.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `Finder.unshown` searches the page's own copies only if they are edited, deleted or withdrawn, and not if `isAbsent`.

**Fix.** The page searches its absent messages too.

**Not checked.** By reading, `SearchApi` has no `catching_up`, so the tally is whole at a host that knows itself to be behind.
