# op10. A copy of an old data folder passed for a running server

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `VenueCommandTest.norByAFreshCopyOfALevelServersFolder`
- **Cost:** one more file in a data folder. A node of an earlier release counts as stopped

**How it showed.** `venue make --history` took a fresh copy of an old folder for level, and a replacement badge lost its ban.

**Cause.** It went by the file's date, which a copy renews.

**Fix.** `behind.stamp` holds the time of the writing, and a hash of the folder's device and inode. They were first put into `behind` itself, which broke scripts that read its documented digit.

**Considered.** The time alone does not do, since the copy in the story is under 30 s old. A test of the folder's lock could keep a node from starting at that moment.
