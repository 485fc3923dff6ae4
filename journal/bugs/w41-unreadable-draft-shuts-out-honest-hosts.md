# W41. One draft from a hostile host could keep a browser from ever joining an honest one

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `roaming.test.ts`: "a signed event that honest hosts cannot read…", "a need that is too large for honest hosts…"
- **Cost:** none measured

**How it showed.** After a draft that was not canonical, or a need of 60 kB, the page never reached the other gateway.

**Cause.** The browser uploads its log on joining a host, and drops nothing from it. A host fails the whole request for one event that it cannot decode, or that is too large, and that failed the joining.

**Fix.** The browser halves such a request until it has found the bad item, and counts only that as malformed. Both tests failed before, and pass now.
