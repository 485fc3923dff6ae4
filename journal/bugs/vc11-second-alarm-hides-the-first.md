# vc11. A second alarm replaced the first, and an edited mention kept its old words

- **Status:** fixed
- **Found by:** an outside test of the Android app, under Robolectric
- **Test:** `MessageNoticesTest.eachAlarmStaysUntilItIsEndedItselfAlsoAcrossARestart`, `aMentionHasTheWordsThatItsMessageHasNow`; `MainActivityTest`
- **Cost:** none

**How it showed.** "A wallet was found" took the place of "Evacuate". Once it was ended, no alarm showed.

**Cause.** A room had one notification for all its urgent news, and only those followed an edit.

**Fix.** Each urgent announcement has its own. Edits are followed as in [VC10](vc10-ended-alarm-stays.md). The same test found that the app took a WebView from Chrome 80 on, though its page needs 93. It now asks for 93.

**Found on the way.** A mention that came just after a join got no notification (`tellsOfAMentionJustAfterAJoinThoughNoClientHasReadTheRoom`). A node tells only of the changes in opened rooms, and the app opens its own from time to time. What is placed in one of them before that now counts too, as an invitation already did.

**Not shown, and not changed.** By the code, a mention in a private group gets no notification if its key comes later than it does. A direct message does get one.
