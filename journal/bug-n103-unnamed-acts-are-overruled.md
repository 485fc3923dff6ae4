# N103. After more than 16 concurrent acts of moderators, a change of levels undid some that its author had seen

- **Status:** partly fixed
- **Found by:** a tester, by reading the code
- **Test:** `SeniorityTest.aDemotionUndoesNoneOfManyConcurrentBansThatItsAuthorHadSeen`; expected to fail: `SeniorityTest.norOneThatCannot`
- **Cost:** none measured
- **Known issue:** If more than 16 bans, kicks or other acts of moderators were made in one room, none with knowledge of another, the next act can name only 16 of them. The rest count as concurrent with it. So if it raises a right beyond their authors, or demotes more than 16 of those at once, they are undone, on every node alike. After a heal of that size, look at the list of bans once you have changed the levels, and repeat what is missing.

**How it showed.** Twenty moderators each banned a spammer, and none had seen another's ban. An admin who had seen all then demoted one moderator, or raised the right to ban, and bans were overruled.

**Cause.** An act names at most 16 others. Those that it leaves out are ordered after it if their authors are junior, and are judged by its levels.

**Fix.** Where there is no room for all, a change of levels first names the last acts of those whom it lowers. That mends a demotion.

No choice of 16 mends an act that bears on more. That needs a longer list, which changes the event format and the bounds on a resolution's cost, or further events that name the rest first, which browsers would have to sign too. Neither has been tried.
