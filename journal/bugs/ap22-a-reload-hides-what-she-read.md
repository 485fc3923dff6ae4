# ap22. Messages that she had read vanished after a reload

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `absent.test.ts`
- **Cost:** none

**How it showed.** At a gateway that had restarted without its line, they read "not available here just now".

**Cause.** Such a gateway answers 503 for an event that it lacks, and the page waited for a 404.

**Fix.** `copyAtHost` takes both answers for a lack.
