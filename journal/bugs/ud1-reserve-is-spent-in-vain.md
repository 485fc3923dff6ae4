# ud1, ud4. On a small disk the reserve fell short, and made the node full early

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `FullDiskTest.aStoreThatHasFilledItsDiskCanStillEraseAndBeEmptied`, on four sizes of disk
- **Cost:** on a nearly full disk the log is emptied after each 256 KiB

**How it showed.** A gateway's own talk filled its disk of 30 MB. It was full a third earlier than before [sv19](sv19-full-server-erases-nothing.md)'s fix, and still erased nothing.

**Cause.** The reserve stopped growing with 4 MiB free, and the log went on. Copying that log into the file then failed half way, and took the whole reserve for good. The first test had only a disk on which the log reached its full length in time.

**Fix.** As soon as the reserve cannot keep up, the log is emptied, while that still fits.
