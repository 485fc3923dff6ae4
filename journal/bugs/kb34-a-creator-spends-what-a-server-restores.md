# KB34. A room's creator can use up what a server restores for its members

- **Status:** open
- **Found by:** [an attack on `KEEP`](../attacking-keep.md)
- **Test:** expected to fail: `HostileKeepTest.norWhatTheyNeedInAnotherAttendeesRoom`
- **Cost:** none
- **Known issue:** a hostile creator of a room can use up what a server restores for its members in attendees' rooms, and an act whose clock ran ahead has talk from after it restored. A moderator can restore or delete that talk.

**How it showed.** Ben bans Ana from his room without having seen her 256 messages, and the gateway restores them. It then restores nothing of hers in any other attendee's room.

**Cause.** All attendees' rooms share one account for each person.

**Fix.** None yet. An account for each pair of creator and author would let a few badges spend the server's whole allowance, which it needs for receipts too. A related case is also open: if an act's clock ran ahead, a gateway restores up to 256 messages from after it.
