# N70. A salvage left out confirmed messages that the damage had not hit

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `SalvageTest.aPageThatMisdescribesItselfLosesNoRow`, `aConfirmedCommitOutlivesTheEndOfTheLog`, `aConfirmedCommitOutlivesTheHeaderOfAnyOfItsFrames` and `aLogWithoutItsFileGivesWhatItHolds`
- **Cost:** a salvage searches every byte of every page, and not only the rows that a page lists

**How it showed.** A lone phone with 60 unsent messages was killed. With one bit of a page's type flipped, `restore` brought back 11 of them, and with the log one byte short, 59. A folder that had only the log was refused.

**Cause.** The salvage believed each page's type and list of rows, and each frame's header. It took a commit with a damaged end for one that was never confirmed, and it began by opening the database file.

**Fix.** Rows are found by their own headers, anywhere in a page, and prove themselves by their hashes. Frames that no commit ends are taken if a newer commit follows them or the witness knows of one. Either file is enough.

`whatWasNeverCommittedStaysOut` cut a confirmed commit short, and so demanded the bug. It now has the witness that a crash in that commit would leave.
