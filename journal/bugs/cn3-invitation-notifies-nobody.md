# CN3 (FI2). An invitation, a first direct message and a new report notified nobody

- **Status:** fixed
- **Found by:** an outside test of clients and push
- **Test:** `NotifierTest.anInvitationIsPushed`, `WebPushIT`, `MessageNoticesTest`
- **Cost:** none

**How it showed.** A locked phone was told nothing until its owner had accepted, and nothing told her to.

**Cause.** Only members who had joined were told, and only of messages.

**Fix.** The home server pushes an invitation while it is open, and a sealed room's messages to those who are invited. A blocked sender is left out. The Android app tells of both by the same rules. It takes an invitation as it is placed, since a node tells of no change in a room that nobody has opened.
