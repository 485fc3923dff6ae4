# W17. A node with an old or empty disk signed any cut after a bounded wait

- **Status:** partly fixed
- **Found by:** a review of the promises
- **Test:** `CutGuardTest.aGatewayWithAnOldDiskAndNoLineSignsNothingThatNoServerCouldMakeGood`, `andSaysThatItIsCatchingUp`, `norTheOnlyOneUntilItsGatewayIsBackOrGone`
- **Cost:** a server that has lost events makes no room private, and bans nobody from the venue, until it has been level with another. A gateway fails `/health/ready` meanwhile
- **Known issue:** a ban in a room, at a server that has lost its disk and reaches no other, can undo its subject's invitations and moderation that the disk had lost.

**How it showed.** A gateway with an old disk and no line waited for a minute, and would then make a room private without its members.

**Cause.** The wait was the same for every act, and the hall's phones could end it.

**Fix.** Until it has been level with the home server, such a gateway signs no closing and no act on the whole venue, and the commands refuse its folder. That outlasts a restart. It still bans, kicks and demotes in a room, since its hall must be able to moderate, and [the other servers restore the talk](kb4-ban-withdraws-what-its-node-lacked.md).

**The mark.** Such a server now says that it is catching up for all that time, while it goes on taking talk, restoring and releasing. The same holds for a home server, which phones could make "whole" too. It waits for any other server, unless it knows of no gateway that is still valid.

**What failed.** Refusing every cut was built, and taken out. In the fuzzer's seed 116 a home server is restored and both gateways are destroyed, so it could never ban again. A node cannot tell that from a long split, so a refusal either has no end or lets a ban through. Such a ban still undoes those of its subject's invitations and moderation that the disk had lost.

The only home server at first waited for a gateway without end (ug5). Its folder was moved after the halls were packed away, and it never came level. Since it signed every repeated join meanwhile, 789 of them spent a badge. It now waits for 15 minutes, since a folder that was moved looks just like an old copy that was put back. Repeats stop at half of a badge's share.
