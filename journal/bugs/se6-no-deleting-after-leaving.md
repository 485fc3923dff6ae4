# se6. Someone who is out of a room cannot delete her message

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `UnwitnessedTalkTest.whoeverIsOutCanDeleteHisOwnTalkAndDoNothingElse`
- **Cost:** none

**How it showed.** After a leave, a kick or a ban, her deletion got 403. It counted only at a host that had not heard that she was out.

**Cause.** The rules let it count, but `Composer` rested all talk on a present join, and signed only what is accepted.

**Fix.** Her deletion of her own post rests on that post's join, and is signed if it counts. It carries no reason, which would be a way to speak.
