# xa4. An attendee bans an organiser from a public room, and that keeps her from reading it

- **Status:** partly fixed
- **Found by:** an outside test of the core
- **Test:** `OrganiserTest.sheReadsAPublicRoomWhoseCreatorHasBannedHerBeforeSheJoined`, `aNodeThatKnowsHerSignsNoBanOfHerFromAPublicRoom`
- **Cost:** none

**What should hold.** Nobody can ban or demote an organiser in a public room.

**How it showed.** Eve makes a public room, and bans the organiser before she has joined: 200. The organiser's `messages` and `evidence` get 403, and her clients are told that she is banned. She can still join. After each leave she is `ban` again. The same holds for an organiser who joined while the room was closed, though her level is shown as 1,000,002.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** Only an official join outranks a ban (`Roster.member`), and `StateChanges.objection` does not refuse to sign a ban of staff.

**Fix.** A node refuses to sign a ban of an organiser in a public room, and lets her read such a room whatever its state says of her.

**What is left.** A modified client, or a phone that has not heard of her badge, can still sign the ban. She is then listed as banned until she joins, so `OrganiserTest.sheIsNotListedAsBannedThere` is expected to fail.
