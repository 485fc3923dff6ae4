# D5. A blocked user's words still pop up on the phone

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `MessageNoticesTest.tellsOfNothingThatABlockedUserSays`
- **Cost:** none measured

**How it showed.** A blocked user's mention was shown as a notification.

**Cause.** `Mailbox` never read the ignore list.

**Fix.** It does. The reproduction passes. An urgent pin that arrives before its message now notifies too.

**Review.** A reading of the fix found no way round it. Nothing new was run against it.
