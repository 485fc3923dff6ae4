# xc3. A change of role unties a person's badges: an erasure misses her talk, and the file's moderator gets no level

- **Status:** open
- **Found by:** an outside test of the operator's tools
- **Test:** `TwoDesksTest.anOrganiserWhoStepsDownIsStillKnownByBothBadges`, expected to fail
- **Cost:** none

**What should hold.** An erasure covers all of a person's badges, and a moderator in the venue file gets her level.

**How it showed.** Mia is an organiser, and the venue file also names her as the Lobby's moderator. She steps down, in the way that `venue make` asks for: revoke, and make again.

1. The file still says `moderators = Mia`, but her new badge has level 0, no note says so, and no later run gives it.
2. Olga erases her in the app. `/erase` answers `remaining: []`. Her first badge's messages and her name stay shown. By reading, a desk's **Erase** does the same, and only `venue revoke --erase` covers both.

Control: she was an attendee all along: level 50, and both badges are erased.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** 1: `RoomKeeper.wasPromotedWithEarlierBadge` leaves the level to the handover, and `Inheritance.in` skips it because the roles differ. 2: `venue/Handover.announce` breaks off at `earlier.role() != each.badge().role()`, so nothing in the history ties the two.

**Fix to try.** 1: count only earlier badges of the same role in `wasPromotedWithEarlierBadge`. 2: announce the tie with a flag "inherits nothing", and have `/erase` and the desk say that the organiser's badge needs `venue revoke --erase`.
