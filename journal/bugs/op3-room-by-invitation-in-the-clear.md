# OP3. A room from `venue room --kind invite` was not encrypted

- **Status:** fixed
- **Found by:** an outside test of the organiser's tools
- **Test:** `VenueMakeTest.aRoomByInvitationIsSealedAndNoPublicRoomOfItsName`
- **Cost:** `export` refuses such a room. One that an earlier release made stays in the clear, and says "Not private"

**How it showed.** `export` gave the room's talk from a gateway's folder, and from a stranger's phone.

**Cause.** `RoomKind` used the constructor that leaves a room unsealed.

**Fix.** The room is sealed. A `[room]` of the same name in the venue file no longer takes it for its own, since the file describes only public rooms.
