# N103. After more than 16 concurrent acts of moderators, a change of levels undid some that its author had seen

- **Status:** fixed
- **Found by:** a tester, by reading the code
- **Test:** `SeniorityTest.aDemotionUndoesNoneOfManyConcurrentBansThatItsAuthorHadSeen`, `oneThatCannotIsRefusedUntilItCan`, `soIsADemotionOfAllTheirAuthors`, `aModeratorWhoForksHerChainStopsNoChangeAndCrowdsOutNobodysBan`
- **Cost:** a change of levels that bears on more than 16 concurrent acts is refused, until a smaller change has been made for about every 16 too many

**How it showed.** Twenty moderators each banned a spammer, and none had seen another's ban. An admin who had seen all then demoted one moderator, or raised the right to ban, and bans were overruled.

**Cause.** An act names at most 16 others. Those that it leaves out are ordered after it if their authors are junior, and are judged by its levels.

**Fix.** Where there is no room for all, a change of levels first names the acts that it could undo: those of the users whom it lowers, and those that the new levels would not allow.
If even these do not fit, the node refuses the change, and says to change one person's level first. That change names 16 of the acts, and the next attempt follows them by way of it. A browser's draft is refused in the same way.

Whoever has more than four concurrent acts of her own has used five devices at once, or a modified client. Her acts are named last and stop no change, so some of them may be undone.
That is on purpose: otherwise a hostile moderator could put off her own demotion for ever, by forking her chain.

**Review.** A tester found that one of her unnamed forks could hide an honest ban that it followed, and that with just 16 forks at a time she could have a change refused again and again. Her acts now stand for no other, and the threshold is four and not 16: `norIfOneOfHerForksFollowsThatBan`, `norIfSheHasJustAsManyForksAsFit`.

**The node now signs the linking events itself** (`Signing`): changes of levels that alter nothing, each naming 16 of the acts. `KeepTest.aDemotionAfterManyConcurrentBansIsSignedAndUndoesNone` has 40 concurrent bans. A browser's draft is still refused with advice, since its host cannot sign for it.
