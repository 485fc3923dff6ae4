# ui3. An older copy of a server's store undoes its guests' sign-outs and logins

- **Status:** open
- **Found by:** an outside test of the fixes
- **Test:** `SignInKeysTest.anOlderCopyOfTheStoreDoesNotUndoASignOut`, expected to fail
- **Cost:** none

**How it showed.** An older `store/` was put back beside a current `hosted-devices`. A copy of a guest's badge then read her private talk, though she had signed out. So did a revoked badge, while the line was down. A guest who had logged in again since the copy lost hers.

**Cause.** `HostedDevice.union` prefers the store's mark to the ledger's, and the ledger is then overwritten.

**To try.** Give each mark a count, so that the later one wins. Always preferring the ledger would be wrong on a standby, whose ledger is the older. Nothing has been tried.
