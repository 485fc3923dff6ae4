# W40. A hostile host could turn any promotion or demotion into a grant of power to anyone

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `intents.test.ts`: "levels that the host made up change nobody…", `BrowserKeyTest.aDraftOfNewLevelsListsThoseThatItReplaces`, `DraftsIT`
- **Cost:** a change of levels that a browser signs holds two tables instead of one; if another change arrives between the reading and the draft, the page leaves that host and the admin must try again

**How it showed.** The check of drafts passed a promotion of Ben that also promoted a stranger.

**Cause.** The app reads the levels from the host, changes one entry, and compared the draft with the result. So the host wrote all the other entries, and the levels that they replace were not read at all.

**Fix.** A host's draft for a browser always lists the levels that it replaces. The browser signs only if the two tables differ in no entry but the chosen member's, and only entries that differ take effect. The test failed before, and passes now.
