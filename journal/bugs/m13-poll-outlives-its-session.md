# M13. A long poll outlived a revocation or a logout

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `HostingTest.aLongPollGivesNothingAfterItsSessionHasEnded`
- **Cost:** one more hash for each sync

**How it showed.** A thief's open poll returned a private message that was sent after the device was revoked.

**Cause.** `SyncApi.sync` authenticated only at its start.

**Fix.** It authenticates again once the answer has been worked out, and gives 401 if the session has ended.

The reproduction no longer runs as it is written, since `venue revoke` now refuses a node that is alone or behind. With `--force` it passes.

**Review.** A reading of the fix found no way round it. Nothing new was run against it.
