# wz2. A test read a file that a node had just deleted

- **Status:** fixed
- **Found by:** continuous integration
- **Test:** `ErasureIT.theEndEmptiesEveryNodeAndTellsAuthorsOfWhatNeverLeft`
- **Cost:** none

**How it showed.** The test failed once with `NoSuchFileException` for a gateway's `harbor.db-reserve`.

**Cause.** The test was wrong. It lists the files of running nodes and then reads each, while the end of the event has those nodes delete their stores. `FilesIT` and `BadgeSecret` searched in the same way.

**Fix.** All three use `LiveFolder`, which searches again from the start when a file has gone. Passing over that file would have been less strict, since it may have been renamed.
