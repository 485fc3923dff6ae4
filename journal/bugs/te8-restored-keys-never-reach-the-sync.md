# te8. Restored keys never reached a client that was syncing

- **Status:** partly fixed
- **Found by:** an outside test of the fixes for cl2 and cn7
- **Test:** `SignInKeysTest.aRestoreHasAClientThatIsSyncingReadTheRoomAgain`
- **Cost:** none

**How it showed.** A stock client signed in before the operator had run `restore`. Its syncs gave its talk as locked, and never again.

**Cause.** A restored key is a note, and no event, so nothing told the clients.

**Fix.** A restore has that user's sealed rooms read again.

**What stays.** A bot gets only each room's end again, and Hydrogen keeps what it has stored.
