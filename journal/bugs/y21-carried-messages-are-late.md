# Y21. Under heavy talk, what a phone had carried for others was slow to leave it

- **Status:** fixed
- **Found by:** the project's own tests, run by a developer
- **Test:** `BusyVenueTest.aPhoneThatIsNoMemberHandsOverWhatItHasCarried`, `FedPhoneTest.whatAFormerChildSaidIsNamedToTheNextFeeder`
- **Cost:** four bytes for each event of a child's room, when a phone enters another basin

**How it showed.** A phone carried messages in from a room that it had not joined. They reached the members after 92 s, against a limit of 60 s.

**Cause.** A phone names to its next feeder what it has carried (`Unreported`), except in rooms that it wants, since those are compared anyway. But it also wants its children's rooms. The author had been its child, and once the author had gone, that room was neither named nor compared, except in the slow round through all carried rooms.

**Fix.** Only the phone's own rooms are left out. The messages now arrive in 24 s.

**Review.** After later changes, the venue's test passed without the fix, on all of twelve seeds. With it, 30 seeds pass. `FedPhoneTest.whatAFormerChildSaidIsNamedToTheNextFeeder` depends on no seed, and fails without it.
