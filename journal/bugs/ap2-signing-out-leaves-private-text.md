# ap2. Signing out left private text in the browser

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `SignOutIT.whatIsUnsentIsLockedAwayUntilHerBadgeIsBack`, `lockers.test.ts`
- **Cost:** the app outgrew its 150 kB. It is now compressed with Zopfli, which is one more package for the build

**How it showed.** A private draft and an unsent message stayed in the clear, in `localStorage` and IndexedDB.

**Cause.** Signing out removed only the saved history, since unsent messages must be kept.

**Fix.** `Lockers` has one rule: all that belongs to someone who is not signed in is encrypted to her badge's public key. It is applied at each start, and whenever a sign-in ends. Nothing is removed before its locker is on the disk. Her next sign-in puts it back, with the log of what she has signed, so nothing is sent twice.

**What stays.** A sign-in to a node's own device need not have a badge, so its drafts and unsent messages stay as they are. So do those of someone who signed out under `06b0d33a`, until she signs in again.
