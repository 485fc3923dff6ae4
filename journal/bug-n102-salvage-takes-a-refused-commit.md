# N102. A salvage brought back messages that had been refused when a sync of the disk failed

- **Status:** partly fixed
- **Found by:** a tester, by reading the code
- **Test:** `SalvageTest.theEndOfARefusedCommitStaysOut`
- **Cost:** none measured
- **Known issue:** if damage hits the header of a frame in a store's log, `harbor restore` of that store can leave out the last confirmed message without a word, or a long message and so its sender's later ones. That matters only for messages that had not left the device. Keep the damaged folder.

**How it showed.** In a log that was put together as such a failure leaves it. All of a commit's frames were written, its sync failed, and a shorter commit was written over its start. The salvage took the rows in the rest.

**Cause.** Any frame that ended a commit was believed. Checksums cannot decide it, since the confirmed frames that a salvage is there for fail them too.

**Fix.** A commit begins with the page that has its number. One that follows another and lacks that page is taken only if a newer commit follows it, or the witness knows of one. Where the witness is lost, or the last confirmed commit's end is damaged too, the salvage still prefers taking too much to losing what was confirmed.

**What is left.** A tester found that this fix loses the last confirmed message if one flipped bit makes its commit's first frame look like a commit's end. A bit in a frame's salt splits a commit too, which [N104](bug-n104-misnumbered-frame-loses-a-long-message.md) does not mend. Each showed twice in 90 random faults of frames. No test shows them yet. Left to try: part commits only at frames whose checksums hold.
