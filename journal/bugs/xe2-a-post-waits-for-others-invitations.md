# xe2. A post in a room by invitation waits for other people's invitations

- **Status:** open
- **Found by:** an outside test of the fix of [ca1](ca1-private-message-leaves-without-its-invitation.md), which caused it
- **Test:** none yet
- **Cost:** none yet

**How it showed.** West was cut off. In the east an organiser invited 30 people to a closed room, and that reached home. Bob's browser posted there, walked west and uploaded all that it had been given. His post waited, and so did his next one. A reader at the same gateway saw neither until the line was back. With three invitations both showed, as they do at `7b257e14`. Nothing is lost.

**Cause.** `OpenInvitations` puts an inviter's last open invitation in `after`, so the post needs her whole chain of acts. `CarriedNeeds` gives a browser only the nearest 16 of those that are at home. Since [KC17](kc17-overtaken-after-a-move.md), his later posts wait behind the first.

**Fix to try.** Make the invitation something that custody covers but that does not block, or name only invitations that are not known to be at home. Failing that, give the browser the inviter's whole chain.
