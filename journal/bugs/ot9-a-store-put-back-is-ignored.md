# ot9. A store that was renamed back was never read, taken in or deleted

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `StoreMoveIT.aMoveIsCalledOffByRenamingTheStoreBackIfTheDatabaseNeverAnswered`, `aStoreThatIsPutBackBesideARememberedDatabaseStopsTheStart`
- **Cost:** none

**How it showed.** A move was called off because the database was down. The next start ran on the empty database all the same, said that it was up to date, and left `data/store` unread and unerased.

**Cause.** The URL was remembered before the database had ever answered, and the check for a live store ran only when `--database` was given.

**Fix.** The URL is remembered once the database has answered and has accepted the keys. Every start on PostgreSQL refuses a `data/store`, and names both ways out.

**Considered.** Remembering it only at the first claim of the lease would leave a standby with no URL, and a later start of it without the flag would sign into a second store with the holder's key.
