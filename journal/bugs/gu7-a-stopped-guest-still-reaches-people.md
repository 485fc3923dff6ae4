# gu7, aq29. A guest whose posts are stopped still reaches people

- **Status:** fixed
- **Found by:** an outside test of rights and bad input, on real processes
- **Test:** `RightsTest.whileGuestsAreStopped`
- **Cost:** while guests are stopped, they cannot change their names or moderate their own public rooms

**How it showed.** With guests' posts stopped everywhere, a guest wrote to any attendee from the app, invited one who had not signed in yet, and put his words into the Lobby as the reason of a join, a leave or a deletion. He could also change his name, and rename his own public room.

**Cause.** A browser's `/createRoom` drafts its invitations without `History.compose`, and so passed `VisitorLimits` by. Those limits took every unknown badge for an organiser's, and listed what is forbidden.

**Fix.** The steps of a new room pass the same check as any event (`History.requireRightsOfBadge`). In a public room everything is refused but a join, a leave or a deletion with no reason. An invitation must be for a known organiser, or one on the announcements' list of staff. A new name is refused, and so is a ban of someone who is not in his private room.
A room that is closed to guests by itself refuses the same words.

**Not chosen.** To drop a reason in place of refusing it would hand the browser a draft of something else than it had asked for.

**What remains.** These limits bind an honest node. An event that a modified client signs by itself is still accepted.
