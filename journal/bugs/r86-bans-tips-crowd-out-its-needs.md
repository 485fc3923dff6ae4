# R86. A browser's ban could wait at its next host, since its tips had crowded out its subject's join

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `BrowserKeyTest.theManyTipsOfABanDoNotCrowdOutWhatItWaitsFor`
- **Cost:** none

**How it showed.** In an attack on the fix of [R81](r81-ban-is-inexact-until-its-tips-come.md). A browser signed the ban of someone with 120 messages, and brought it to a gateway across a split. In half the runs it waited there, and her later messages would have too.

**Cause.** Of the needs that the home server holds, a browser is given only the nearest 16 or 64. The tips were among those, in the order of their ids, and came before the join that the ban replaces.

**Fix.** What a draft waits for is walked first, and a ban's tips after all that.
