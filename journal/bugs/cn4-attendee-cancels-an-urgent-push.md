# CN4. Any attendee could cancel an urgent announcement's waiting push

- **Status:** fixed
- **Found by:** an outside test of clients and push
- **Test:** `NotifierTest.anAttendeesPinCancelsNoAlarm`
- **Cost:** each attempt asks the node's thread for its words

**How it showed.** While the push service was down, an attendee set an empty pin with the alarm's id in a room of her own. Nobody got the push.

**Cause.** Any empty pin in any room called a push back.

**Fix.** No event calls a push back any more. Each attempt asks whether the announcement still runs ([CN8](cn8-fi1-ended-alarm-is-pushed.md)).
