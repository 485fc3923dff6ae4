# xa6. After a ban and an unban, a former member can read nothing of her own stay

- **Status:** fixed
- **Found by:** an outside test of the core
- **Test:** `FormerMemberTest.aBanAndAnUnbanLeaveHerAllOfHerLastStay`
- **Cost:** That of xa1

**What should hold.** Whoever left a private room reads it as it was then.

**How it showed.** Ben declines an invitation (or leaves), is invited again, joins and talks. He is banned and unbanned. He should read the room as it was at the ban, and gets only what came before his first leave, or 403. The ban's `prev_content` says `invite`.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** That of [xa1](xa1-an-unban-opens-talk-after-leaving.md). Here `priorOfBan` passes over the second `JOIN`, which needs his own `LEAVE`, and stops at the invitation.

**Fix.** That of xa1.
