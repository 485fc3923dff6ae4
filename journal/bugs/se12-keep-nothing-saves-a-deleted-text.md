# se12. `--keep-nothing` saves a text that its author had deleted

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `UnwitnessedTalkTest.aRevocationThatKeepsNothingSavesNoDeletedText`, `butAThiefErasesNothingThatTheRevocationKeeps`
- **Cost:** none

**How it showed.** Ana deleted a message, and her badge was revoked before the day was over. The message could never show again, and its text stayed on disk.

**Cause.** The revocation rejects the deletion too, and `Erasures` obeyed a rejected deletion only after a ban from the venue.

**Fix.** It obeys an own deletion whenever the target is revoked beyond restoring, which covers that ban too. A void target is left out, since it can come to count again: a thief could otherwise overdraw the badge, and so erase what its revocation keeps.
