# gu6. Any member wipes the count of an urgent announcement

- **Status:** fixed
- **Found by:** an outside test of rights and bad input, on real processes
- **Test:** `ShowingsTest.anAttendeesPinInHerOwnRoomIsNotCounted`
- **Cost:** none

**How it showed.** An attendee wrote `urgent` on 16 pins in a room of her own, and confirmed each as shown. The organiser was then told of 2 pages, where 5 had confirmed.

**Cause.** A node counts 16 pins. It took any accepted pin with that value for an organiser's, but the rules keep the value to organisers only in an organiser's room.

**Fix.** An attendee's pin is not counted.
