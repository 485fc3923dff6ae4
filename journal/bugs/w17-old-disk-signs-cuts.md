# W17. A node with an old or empty disk signed any cut after a bounded wait

- **Status:** partly fixed
- **Found by:** a review of the promises
- **Test:** `CutGuardTest.aGatewayWithAnOldDiskAndNoLineSignsNothingThatNoServerCouldMakeGood`, `andSaysThatItIsCatchingUp`, `norTheOnlyOneUntilItsGatewayIsBackOrGone`; the limit: `aBanAtAGatewayWithAnOldDiskAndNoLineUndoesALostInvitationButKeepsTheTalk`
- **Cost:** a server that has lost events makes no room private, and bans nobody from the venue, until it has been level with another. A gateway fails `/health/ready` meanwhile
- **Known issue:** a ban in a room, at a server that has lost its disk and reaches no other, can undo its subject's invitations and moderation that the disk had lost.

**How it showed.** A gateway with an old disk and no line waited for a minute, and would then make a room private without its members.

**Cause.** The wait was the same for every act, and the hall's phones could end it.

**Fix.** Until it has been level with the home server, such a gateway signs no closing and no act on the whole venue, and the commands refuse its folder. That outlasts a restart. It still bans, kicks and demotes in a room, since its hall must be able to moderate, and [the other servers restore the talk](kb4-ban-withdraws-what-its-node-lacked.md).

**The mark.** Such a server now says that it is catching up for all that time, while it goes on taking talk, restoring and releasing. The same holds for a home server, which phones could make "whole" too. It waits for another home server, or for [all its gateways](ug8-an-empty-gateway-makes-a-loss-good.md).

**What failed.** Refusing every cut was built, and taken out. In the fuzzer's seed 116 a home server is restored and both gateways are destroyed, so it could never ban again. A node cannot tell that from a long split, so a refusal either has no end or lets a ban through. Such a ban still undoes those of its subject's invitations and moderation that the disk had lost.

The only home server at first waited for a gateway without end ([ug5](ug5-moved-home-server-waits.md)).

**Why the rest has no fix.** Say that the subject's invitation is only beyond the split. The server then holds the same bytes as if he had not signed it yet, and signs the same ban. He can sign that same invitation afterwards and backdate it, so the ban keeps both or neither. A later witness could tell them apart, as it does for talk. But state would then depend on a `KEEP`, and one stolen gateway could give a banned moderator his powers back.
