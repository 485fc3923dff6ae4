# sv19. A full server erases nothing

- **Status:** open
- **Found by:** an outside test of the servers
- **Test:** `ErasureWhenFullTest.aDeletedTextGoesAfterItsDay`, expected to fail
- **Cost:** none

**How it showed.** A deleted text and file stayed on a gateway that had reached its `--quota`.

**Cause.** `Replica` runs its duties only while the store takes writes, and a file goes only once its message is a stub.

**Fix.** None has been tried. Erasure should pass the quota, and needs room that is kept for it on a full disk.
