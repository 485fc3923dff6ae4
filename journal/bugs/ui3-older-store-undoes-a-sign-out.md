# ui3. An older copy of a server's store undid its guests' sign-outs and logins

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `SignInKeysTest.anOlderCopyOfTheStoreDoesNotUndoASignOut`, `norDoesItUndoALogin`, `norDoesItUndoARevocation`, `itBringsBackNoTokenOrPasswordThatHadEndedAndKeepsTheOthers`, `anOlderStoreBringsBackNoTokenOfABrowser`, `SignInFaultsTest`
- **Cost:** one more note in the store for each guest, and two lines in `hosted-devices`. Drawing a password waits for that file, as a login does

**How it showed.** An older `store/` was put back beside a current `hosted-devices`. A copy of a guest's badge then read her private talk, though she had signed out. So did a revoked badge, while the line was down. A guest who had logged in again since the copy lost hers. Tokens that had ended worked again.

**Cause.** `HostedDevice.union` preferred the store's mark to the ledger's, and the ledger was then overwritten. The ledger knew nothing of tokens, and kept a revocation as if it were a sign-out.

**Fix.** Each login, logout and new password raises the guest's revision, in the store and then in the ledger, and the higher revision wins. The ledger also has a short digest of each of her live secrets, so a start ends those that only the older store has. It names the event that revoked a device, which counts for as long as the store lacks that event.

| Option | Why not |
| --- | --- |
| Always prefer the ledger | A standby's ledger is the older |
| A count on each device's mark | A new password ends that of another device, whose mark does not change |
| End all her sessions if the store is older | A bot that logs in by password at each start would lose that password |
| List the secrets that have ended | The list has no bound, and the oldest of them are those that a copy has |
| Mark a revoked device as signed out | A retirement can be taken back, and the mark would stay |

**Logouts of `06b0d33a` (ve4).** A device with no session is now signed out only if it has the mark, since an older store may lack a later login. A logout of that release left no mark, and its user could come back with her badge and read on. She still can, and so can a copy that comes first ([cl2](cl2-a-copied-badge-reads-past-talk.md)). To sign such devices out at the upgrade would take stored talk from her.

**The second fix.** The ledger had only hosted devices, so a browser's token that a plain `/logout` had ended worked again in the older store. [The ledger now has each user's whole record](../keys-and-tokens-together.md), with her browsers' tokens.

**Its limit.** A copy of the whole folder has an older ledger too. So has a standby that takes over an older dump. Only the sign-outs and revocations that other nodes hold come back then.
