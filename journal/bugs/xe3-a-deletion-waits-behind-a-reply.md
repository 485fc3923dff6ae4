# xe3. An organiser's deletion did nothing in a cut-off hall while her own last message waited there

- **Status:** fixed
- **Found by:** an outside test of the fix of KC17
- **Test:** `BrowserKeyTest.aDeletionWaitsBehindNoMessage`
- **Cost:** it caused [xh4](xh4-a-deletion-lets-a-message-overtake.md)

**How it showed.** She answered a message in one hall, walked to a cut-off one that could not place that answer, and deleted abuse there. Everybody in that hall went on reading it.

**Cause.** The fix of KC17 links all of a browser's talk behind its waiting message, and a deletion is talk.

**Fix.** A deletion and a `KEEP` are drafted as before that fix.

Since the fix of xh4, votes and a chair's marks do not wait either.
