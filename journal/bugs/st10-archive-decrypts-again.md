# ST10. The archive decrypted a file again for each message that named it

- **Status:** fixed
- **Found by:** an outside test of load and bad input
- **Test:** none of its own, since only the time differs. `ExportTest` covers the copying
- **Cost:** none

**How it showed.** Many messages that named one large file made `archive` take minutes.

**Cause and fix.** Each message read, decrypted and wrote the file. One that is written, or known to be lacking, is now skipped.
