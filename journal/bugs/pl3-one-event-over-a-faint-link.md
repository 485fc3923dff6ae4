# pl3. One event never crossed a faint link in silence

- **Status:** fixed
- **Found by:** the project's own tests, after another change had redrawn them
- **Test:** `FuzzTest.whatOnceFailed`, with `one-faint-link`
- **Cost:** a second copy of a request that has failed twice, while nobody talks

**How it showed.** Two groups met over a link that lost 65%. One of five events had not crossed after 18 minutes.

**Cause.** Of 15 requests for it, one was heard. Comparisons then backed off for minutes, as they do for a difference that one side refuses to mend.

**Fix.** On an idle lane such a request goes twice. Of eight seeds, six held before and all do now.

**What is left.** The back-off still does not tell a sweep that was lost from one that was in vain.
