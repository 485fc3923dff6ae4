# N72. A backup with a damaged name in its directory was restored without that key

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `BackupTest.damageToTheDirectoryOfABackupIsReportedOrHarmless`
- **Cost:** `restore` inflates the file twice

**How it showed.** One bit was flipped in the name `keys/password`. The restore succeeded, the node drew a new password, and every sign-in was lost.

**Cause.** No checksum covers the names in a zip file, and a key that is not there was taken to be one that the node never had.

**Fix.** Each name is also written before its entry. The two lists must be equal. This holds for earlier backups too.
