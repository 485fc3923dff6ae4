# vc10. An alarm that was ended after a restart stayed among the notifications

- **Status:** fixed
- **Found by:** an outside test of the Android app, under Robolectric
- **Test:** `MessageNoticesTest.eachAlarmStaysUntilItIsEndedItselfAlsoAcrossARestart`, `aMentionThatIsDeletedAfterARestartGoes`
- **Cost:** up to 20 notifications are read again after any change but a new message

**How it showed.** The service restarted while an urgent announcement ran. Its end left the notification. So did the deletion of a mention, and the event's end.

**Cause.** Only the process knew which message a notification showed, and each kind of change had a line of its own to take one back.

**Fix.** A notification carries its message's id. `Mailbox` reads each from the history again at a start and after a change, and rewords or cancels it.
