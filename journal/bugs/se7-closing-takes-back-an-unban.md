# se7. Closing a room takes back what an unban gave back

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `UnwitnessedTalkTest.aClosingKeepsWhatAnUnbanHadBroughtBack`, and the three after it
- **Cost:** version 6 of the rules. A closing's cut also has the tips of those who were unbanned, or have a rejected join

**How it showed.** Ben talked beyond a split, and was banned and unbanned. Everybody saw his talk. When the room was made private it was folded, or hidden if he had been banned again.

**Cause.** An unban lifted a ban only while the room's last rule was public. So did an opening for a kick, and for a join that an earlier closing had left out.

**Fix.** Talk that an open room let count goes on counting if the closing's cut keeps it. Other such talk is judged by the closing's date, and no longer by the ban's. It is folded if it is dated before the closing, and a server that had it by then restores it.

**Why not "the room was public at some later point".** That was the proposed fix, and it is shorter. Ben could then talk for ever in the private room by his first join, as [the rule's own record](../talk-by-its-date.md) had found. Adding "and it is dated before the closing" would still let a modified client put plain text into the room's past.

**Stored histories.** Both changes only show more, and the closing replaces the earlier act only where the talk is dated before it. A closing of an earlier release lacks the tips, so there the talk stays folded until a server vouches for it, at the room's next act.
