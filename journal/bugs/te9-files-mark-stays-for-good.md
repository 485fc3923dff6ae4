# te9. A file held its message's mark back for good

- **Status:** fixed
- **Found by:** an outside test of the fixes of files (also te4)
- **Test:** `FileCustodyTest.aMessageThatWasSentAtTheOnlyServerWaitsForNoSecondOne`
- **Cost:** at a home server, or a venue's only server, only the file's own mark and the app say that it has one copy

**How it showed.** In a venue with one server, a stock client's picture kept its warning, so late messages were never put in their places. After a failover, marks went back until the files had been fetched.

**Cause.** The limit of [W27](w27-mark-is-ahead-of-the-file.md) waited for a second server. A stock client's timeline is not read anew while it may hold a warning.

**Fix.** There is no such limit where the file has come as far as it can. Elsewhere the reordering still waits until the file is handed over, as it does for any unsent message.
