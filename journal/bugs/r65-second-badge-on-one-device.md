# R65. Two nodes could differ on a venue's setting if its device was enrolled with two badges

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `AnnouncementsTest.aSettingCountsOnceItsDeviceIsAlsoEnrolledWithAnOrganisersBadge`
- **Cost:** none measured

**How it showed.** One device key was enrolled with an attendee's badge and with an organiser's of the same number. A node that got the second enrolment after the device's setting rejected the setting until its next start. Other nodes accepted it.

**Cause.** [Who may speak for the venue](r7-w5-forged-urgent-announcements.md) depends on the held enrolments, but a new one made no room be judged again.

**Fix.** The open rooms are resolved again when an enrolment changes an answer that was given. Only the holder of an organiser's badge can cause that, once for each device.
