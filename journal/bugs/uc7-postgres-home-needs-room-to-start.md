# uc7. A home server on PostgreSQL could not start while its own disk was full

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `PostgresIT.aRestartDoesNotWriteItsAddressAgainWhichAFullDiskWouldRefuse`
- **Cost:** none

**How it showed.** A restart with `--database` ended with "No space left on device".

**Cause.** Each such start wrote the unchanged URL again.

**Fix.** It is written only if it differs.
