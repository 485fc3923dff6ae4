# xe2. A post in a room by invitation waits for other people's invitations

- **Status:** fixed
- **Found by:** an outside test of the fix of [ca1](ca1-private-message-leaves-without-its-invitation.md), which caused it
- **Test:** `BrowserKeyTest.aPostInAClosedRoomWaitsForNobodysInvitation`
- **Cost:** a browser that posts while an invitation is not yet at home fetches that inviter's earlier acts in the room, once

**How it showed.** West was cut off. In the east an organiser invited 30 people to a closed room, and that reached home. Bob's browser posted there, walked west and uploaded all that it had been given. His post waited, and so did his next one. A reader at the same gateway saw neither until the line was back. With three invitations both showed, as they do at `7b257e14`. Nothing is lost.

**Cause.** `OpenInvitations` puts an inviter's last open invitation in `after`, so the post needs her whole chain of acts. `CarriedNeeds` gives a browser only the nearest 16 of those that are at home. Since [KC17](kc17-overtaken-after-a-move.md), his later posts wait behind the first.

**Fix.** A browser's post no longer names an invitation that is at home and on a second node, since no loss can take that. For one that it does name, the browser is given all that the invitation needs, wherever that is. The tag of a `more_needs` entry says so for the next page. Phones and hosted devices draft as before, since they do not move without their history.

**What was weighed.** Either half alone falls short. Leaving out those at home still makes the post wait if the last of 100 invitations is on its way. Always giving the chain costs each poster in a large closed room every invitation, where someone is always yet to join. A need that custody covers and that does not block would have changed the rules.
