# sv18. With under 512 MB free, a node fetched a file for ever

- **Status:** fixed
- **Found by:** an outside test of the servers, and one of a cluster under faults (re3)
- **Test:** `FileCustodyTest.aTightDiskStillShowsPicturesAndAFullOneSaysSo`
- **Cost:** the cache may take 32 MB of the history's reserve

**How it showed.** 19 MB crossed the line for a file of 2 MB, and the reader got neither the file nor a refusal.

**Cause.** Room was checked only once the whole blob had come, and the failure was only logged.

**Fix.** The cache borrows up to 32 MB of the reserve while 128 MB stay free. Below that a reader gets 403 before anything is fetched, and the app shows why. A blob that cannot be written stays in memory for the next try.

**Not chosen.** Only refusing. Many phones have under 512 MB free, and would show no picture at all.
