# KC12. After a kick, a mute or a lost badge, earlier edits and reactions that no server had are dropped

- **Status:** partly fixed. Edits are shown folded. Reactions and votes count only once a moderator restores them
- **Found by:** the audit, which excused it
- **Test:** `FoldTest.anUnwitnessedEditLiesFoldedBesideAMessageThatCountsAndAReactionIsOffered`, `polls.test.ts`, `RestoreIT`; open: `KeepTest.aReactionFromBeforeAMuteCountsThoughNoServerHadIt`
- **Cost:** one more field on a message that has such an edit

**How it showed.** Ben corrected a message beyond a split, and was then muted. Nobody ever saw the correction.

**Cause.** Such an edit is unwitnessed, and applied only to a message that was folded too. The app left it out of the moderators' list as well, taking all that is unwitnessed to be in the conversation. A reaction was offered to moderators, but not after a lost badge in a room whose order runs ahead.

**Fix.** The message carries the edit, and the app shows it folded below, where a moderator can restore it. Reactions are offered by their date in every case. The audit no longer excuses the edit.

**The same mistake elsewhere.** Deleting an unwitnessed edit did not give its message to clients again, so an open page kept the deleted words.

**Why a reaction does not count by its date.** A reaction has no folded form: it is counted or it is not. Its key is 64 bytes of free text, and a chair's marks and closings are reactions too. So whoever is muted, or finds a chair's phone, could write plainly under any earlier message, and decide what a hall's screen shows, by dating it back. No rule can let only votes through, since none reads a reaction's body, which may be erased or encrypted.
