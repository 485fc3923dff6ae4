# xb8. A past room goes on showing what was deleted

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `RoomsIT.aPastRoomHidesWhatWasDeletedSinceAndShowsNothingNew`
- **Cost:** opening a past room reads again what the page holds of it

**What should hold.** A deleted message is hidden at once.

**How it showed.** Mia leaves the Lobby. Ravi then deletes a message that she had read. 30 s later she opens the room under "Past rooms", and has its whole text, though her host gives that event with no content.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** No sync tells of a room that was left, and `Conversation.tsx`, `useLoading`, reads again only with the membership `join`. By reading, it lasts until a reload or a new join.

**Fix.** A past room is read again whenever it is opened, back from the last event that the page holds, so that a public one shows no later talk.

**What is left.** The text shows until that answer has come, and a deletion while the room stays open is seen at its next opening.
