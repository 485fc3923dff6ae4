# sv2. When many files waited, none arrived

- **Status:** fixed
- **Found by:** an outside test of the servers, and one of the operator's tools (op13)
- **Test:** `FileTransferTest.aBacklogArrivesFileByFileAndAReaderDoesNotWaitForIt`, `manyReadersOfDifferentPicturesShareAThinLineWithNoRepeats`
- **Cost:** a new file is handed over behind the backlog, unless a reader asks for it

**How it showed.** Of 60 files of 7 MB, none was at the home server after 200 s, though the line had carried ten files' worth.

**Cause.** The holder offered eight files at random, and the server began them all. Those that waited their turn took the source for dead, and dropped their blocks.

**Fix.** `FetchQueue` fetches two files from a badge at a time, each to its end. Readers are not in that queue. Offers go to the same server until it signs, those that were tried least first, so refused files hold up no others. [sv23](sv23-picture-never-crosses-a-thin-line.md) has the rest.
