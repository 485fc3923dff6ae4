# R7 (W5). A room's moderator, or a revoked organiser's badge, could forge urgent announcements and the address on door signs

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `AnnouncementsTest.inAnOrganisersRoomOnlyAnOrganiserSpeaksForTheVenue`, `ModerationTest.aSessionsModeratorCannotTurnItIntoTheAnnouncements`, `ModerationTest.anOrganisersRoomStaysOfficialOnlyIfTheRevocationKeepsIt`
- **Cost:** a change of protocol: in an organiser's room, an attendee can no longer give five settings or make a pin urgent, whatever their level

**How it showed.** The moderator of a session's room set `announcements` = `true` there, and pinned a message as urgent. All its members got the red banner. The web app could take the door signs' address from that room, and
the Android app the home server's and the gateways'. An organiser's badge that was already revoked could also make a room that counted as official.

**Cause.** The apps trusted any setting in a room that an organiser had made, and "official" ignored revocations.

**Fix.** The room's rules reject those settings, and an urgent pin, unless an organiser signed them (protocol 5.2). A room is official only if no revocation reaches its creation.
So the server, the web app, the Android app and stock clients are all mended in one place. Ignoring such a setting in each app would have been less: the forged one would still have *replaced* the organiser's, so a moderator of the
real announcements could have switched them off. The app offers the urgent button only to organisers.

The reproduction `w5-moderator-forges-urgent` passes. R7's two are now in `ModerationTest`. One of them passes as it is written. The other, of a room that a revoked organiser's badge makes, fails in its set-up, where the accomplice is now refused the `announcements` setting. Without that step it passes: the room is not official.

**Review.** The rule made a verdict depend on the order in which enrolments arrive: [R65](r65-second-badge-on-one-device.md), now mended. Without the rule, eight cases of `AnnouncementsTest` fail.
