# tc8. Retiring a badge at a desk threw the organiser out of the announcements

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `DeskHandoverTest.sheStaysInTheAnnouncementsThatSheOnlyFollowed`
- **Cost:** she is a member there afterwards, and no longer a follower

**How it showed.** The old badge had a level in the announcements. After replacing it, Olga got no announcement and could make none.

**Cause.** The desk signs a join before the hand-over, and a leave after it. The leave also ended her following.

**Fix.** It signs no leave where she followed the room. A desk knows that only of the announcements, and of rooms that she has followed at its own node.
