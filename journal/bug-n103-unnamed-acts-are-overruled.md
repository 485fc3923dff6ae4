# N103. After more than 16 concurrent acts of moderators, a change of levels undid some that its author had seen

- **Status:** fixed
- **Found by:** a tester, by reading the code
- **Test:** `SeniorityTest.aDemotionUndoesNoneOfManyConcurrentBansThatItsAuthorHadSeen`, `oneThatCannotIsRefusedUntilItCan`, `soIsADemotionOfAllTheirAuthors`, `aModeratorWhoForksHerChainStopsNoChangeAndCrowdsOutNobodysBan`
- **Cost:** a change of levels that bears on more than 16 concurrent acts is refused, until a smaller change has been made for about every 16 too many

**How it showed.** Twenty moderators each banned a spammer, and none had seen another's ban. An admin who had seen all then demoted one moderator, or raised the right to ban, and bans were overruled.

**Cause.** An act names at most 16 others. Those that it leaves out are ordered after it if their authors are junior, and are judged by its levels.

**Fix.** Where there is no room for all, a change of levels first names the acts that it could undo: those of the users whom it lowers, and those that the new levels would not allow.
If even these do not fit, the node refuses the change, and says to change one person's level first. That change names 16 of the acts, and the next attempt follows them by way of it. A browser's draft is refused in the same way.

**What is left.** One person's own acts can be more than fit, if she has used 17 devices at once or a modified client. Those stop no change, and the ones that are left unnamed may be undone.
That is on purpose: otherwise a hostile moderator could put off her own demotion for ever, by forking her chain.
