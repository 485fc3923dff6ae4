# cx8. The chair's list miscounts a poll

- **Status:** fixed
- **Found by:** an outside test of the clients, in Chromium
- **Test:** `polls.test.ts`
- **Cost:** a poll in the conversation shows no counts while its page is reading a missed stretch again

**How it showed.** A chair's phone was away while 1,100 people voted. Her list then said 0 to 50 for a poll that stood at 700 to 400, and she closed it with those counts.

**Cause.** The page counted by itself whenever it held the poll's message, even with a gap after it.

**Fix.** It does so only if its timeline is whole from the poll on. Otherwise the list has the node's counts, and reads them again as votes come.

**The same mistake elsewhere.** A poll in the conversation was counted in the same way. While the timeline does not cover it, it now shows no count and cannot be closed.
