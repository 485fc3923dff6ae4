# N102. A salvage brought back messages that had been refused when a sync of the disk failed

- **Status:** fixed
- **Found by:** a tester, by reading the code
- **Test:** `SalvageTest.theEndOfARefusedCommitStaysOut`
- **Cost:** none measured

**How it showed.** In a log that was put together as such a failure leaves it. All of a commit's frames were written, its sync failed, and a shorter commit was written over its start. The salvage took the rows in the rest.

**Cause.** Any frame that ended a commit was believed. Checksums cannot decide it, since the confirmed frames that a salvage is there for fail them too.

**Fix.** A commit begins with the page that has its number. One that follows another and lacks that page is taken only if a newer commit follows it, or the witness knows of one. Where the witness is lost, or the last confirmed commit's end is damaged too, the salvage still prefers taking too much to losing what was confirmed.
