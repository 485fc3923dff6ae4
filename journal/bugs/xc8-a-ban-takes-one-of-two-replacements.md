# xc8. A ban from the venue takes only one of two replacements

- **Status:** open
- **Found by:** an outside test of the operator's tools
- **Test:** `OrganiserTest.herBanOfOneReplacementFromTheVenueKeepsOutTheOtherToo`, expected to fail
- **Cost:** none

**What should hold.** If one of two replacements of a badge is banned from the venue, so is the other.

**How it showed.** Two cut-off desks each replace Eve's badge, and then meet. Olga bans one replacement from the venue in the app, and the answer names no other badge. 65 s later the other is still valid by the desk's `find`, and Eve still posts with her first badge. (The other's code is only a QR picture, so the test does not sign in with it.) Control: Olga also goes to a desk and retires all that it lists, which does ban the other. By reading, that works only while the other is unused: if Eve signs in with it first, it can be retired but never inherits the ban, and its talk stays.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** Only `Supervisor.handOverTo` and `venue make` pass a ban from the venue on. `/ban` does not look at the lineage, where `/erase` gives `remaining`.

**Fix to try.** Have `/ban` give `remaining` too, and the app ban those. Have hosts refuse the first sign-in of a badge for which `Inheritance.includesVenueBan` holds, as `InheritedBans.checkJoin` does for rooms.
