# N102. A salvage brought back messages that had been refused when a sync of the disk failed

- **Status:** fixed
- **Found by:** a tester, by reading the code
- **Test:** `SalvageTest.theEndOfARefusedCommitStaysOut`, `noFlippedBitInAnyHeaderOfTheLogLosesAMessage`, `norDoesAHeaderThatIsOverwritten`
- **Cost:** a salvage reads each frame once more, for its checksum

**How it showed.** In a log that was put together as such a failure leaves it. All of a commit's frames were written, its sync failed, and a shorter commit was written over its start. The salvage took the rows in the rest.

**Cause.** Any frame that ended a commit was believed. Checksums cannot decide it, since the confirmed frames that a salvage is there for fail them too.

**Fix.** A commit begins with the page that has its number. One that follows another and lacks that page is taken only if a newer commit follows it, or the witness knows of one. Where the witness is lost, or the last confirmed commit's end is damaged too, the salvage still prefers taking too much to losing what was confirmed.

**Review.** A tester found that this fix lost the last confirmed message if one flipped bit made a frame of its commit look like a commit's end. A bit in a frame's salt split a commit too, and parted a long row from its overflow pages. Now only a frame whose checksum holds closes a commit: at any other end, the frames so far are read, and read again with those that follow. Another salt begins an older run of frames only if the checksum fails there and the next frame does not go back to the former salt. The tests flip every bit of every header in a log, and overwrite each header in part and whole.
