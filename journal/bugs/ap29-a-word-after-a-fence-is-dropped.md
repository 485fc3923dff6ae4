# ap29. The first word of a block of code was dropped

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `text.test.ts`
- **Cost:** none

**How it showed.** `SELECT`, typed straight after three backticks, did not show.

**Cause.** Any word there was taken for the name of a language.

**Fix.** Only the names of common languages are. Any other word shows.
