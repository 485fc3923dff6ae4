# FI8. The archive gave a poll to the loser

- **Status:** fixed
- **Found by:** an outside test of what users of other products have met
- **Test:** `ExportTest.eachPersonsLastVoteCounts`
- **Cost:** the shape of a poll is now known to Java as well as to the app

**How it showed.** A poll that the app counted 1 to 2 was archived as 3 to 1 to 1.

**Cause and fix.** Votes were counted as plain reactions. `archive` and `export` now count each person's last vote, with or without the variation selector.
