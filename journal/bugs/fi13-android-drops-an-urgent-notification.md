# fi13. Android could drop an urgent announcement once many notifications waited

- **Status:** fixed
- **Found by:** an outside reading of the Android app
- **Test:** `PocketNoticeTest.usualNotificationsMakeRoomForUrgentOnes`
- **Cost:** Only 20 notifications wait

**How it showed.** By reading: Android refuses an app's further notifications at 25 or 50. It was not tried on a phone.

**Cause.** The app posted up to three for each room, and never made room.

**Fix.** It keeps 20. The least important go first, and of those the oldest. Urgent ones are posted first.
