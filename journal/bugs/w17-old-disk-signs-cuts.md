# W17. A node with an old or empty disk signed any cut after a bounded wait

- **Status:** partly fixed
- **Found by:** a review of the promises
- **Test:** `CutGuardTest.aGatewayWithAnOldDiskAndNoLineSignsNothingThatNoServerCouldMakeGood`; expected to fail: `andSaysThatItIsCatchingUp`
- **Cost:** a gateway that has lost events makes no room private, and bans nobody from the venue, until it has reached its home server
- **Known issue:** a gateway with an old disk and no line stops saying that it is catching up once it has what its hall's phones do. A ban there can undo invitations and moderation that the disk had lost.

**How it showed.** A gateway with an old disk and no line waited for a minute, and would then make a room private without its members.

**Cause.** The wait was the same for every act, and the hall's phones could end it.

**Fix.** Until it has been level with the home server, such a gateway signs no closing and no act on the whole venue, and the commands refuse its folder. That outlasts a restart. It still bans, kicks and demotes in a room, since its hall must be able to moderate, and [the other servers restore the talk](kb4-ban-withdraws-what-its-node-lacked.md).

**What is left.** Such a ban still undoes those of its subject's invitations and moderation that the disk had lost. The gateway stops saying that it is catching up once it is level with its hall, since that also makes it fail its health check. The only home server of a venue still waits for a bounded time.
