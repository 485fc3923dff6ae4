# OP5. Moving one talk renamed a listed room

- **Status:** fixed
- **Found by:** an outside test of the organiser's tools
- **Test:** `ProgrammeTest.aListedRoomStaysWhenItsOnlyTalkMovesOutOrIn`
- **Cost:** two tracks that swap their names swap their rooms

**How it showed.** The Lobby's only talk moved to the Garden. The Lobby became the Garden, and an empty Lobby had none of its bans.

**Cause.** Rooms were given out by their talks before their names.

**Fix.** Names come first. A room follows its talks only if nothing is listed under its old name.
