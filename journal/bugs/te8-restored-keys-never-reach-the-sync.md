# te8. Restored keys never reached a client that was syncing

- **Status:** fixed
- **Found by:** an outside test of the fixes for cl2 and cn7
- **Test:** `SignInKeysTest.aRestoreHasAClientThatIsSyncingReadTheRoomAgain`, `aBotThatWasSyncingIsGivenAllThatARestoreHasOpened`
- **Cost:** one more note for each restored guest. A bot that could read an inherited message already may be given it again after a restore

**How it showed.** A stock client signed in before the operator had run `restore`. Its syncs gave its talk as locked, and never again.

**Cause.** A restored key is a note, and no event, so nothing told the clients.

**Fix.** A restore has that user's sealed rooms read again.

That gave a bot only each room's end. The host now notes when the restore came, and takes that for the arrival of the keys, so the bot is given each message that they open, as after a late grant.

Hydrogen keeps an event as it first got it, and no answer of a host changes that. It is now given the text at once, since [the keys outlast the store](cn7-a-new-store-loses-hosted-keys.md). Only where that copy is lost too must it sign in after the restore, or log in again with its password.
