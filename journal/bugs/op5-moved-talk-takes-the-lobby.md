# OP5. Moving one talk renamed a listed room

- **Status:** fixed
- **Found by:** an outside test of the organiser's tools
- **Test:** `ProgrammeTest.aListedRoomStaysWhenItsOnlyTalkMovesOutOrIn`
- **Cost:** none

**How it showed.** The Lobby's only talk moved to the Garden. The Lobby became the Garden, and an empty Lobby had none of its bans.

**Cause.** Rooms were given out by their talks before their names.

**Fix.** A room of the venue file goes by its name. Any other follows its talks first. Names first for all was tried, and caused [TG4](tg4-renamed-talk-loses-its-room.md).
