# TG4. A renamed talk lost its room to the talk that took its title

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `ProgrammeTest.aTalkKeepsItsRoomWhenAnotherTakesItsTitle`
- **Cost:** none

**How it showed.** "Keynote" was renamed while "TBA" became "Keynote", and the first talk's messages went to the second.

**Cause and fix.** [OP5](op5-moved-talk-takes-the-lobby.md)'s first fix put names first for every room. They now come first only for the rooms of the venue file.
