# ui5. A kill on a small disk lost the reserve for good

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `FullDiskTest.aStoreThatHasFilledItsDiskCanStillEraseAndBeEmptied`
- **Cost:** none

**How it showed.** A gateway on a disk of 20 MB was killed while it emptied its log. Its talk then filled the disk, and it erased nothing.

**Cause.** A missing reserve passed for one that was not wanted, so the log grew unchecked.

**Fix.** The log is kept short while the reserve is missing too, and a store of over 4 MiB then takes a new one.
