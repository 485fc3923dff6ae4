# tb9. A bot was never told of a second invitation

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `BotTest.isToldOfASecondInvitation`
- **Cost:** none

**How it showed.** Between two syncs it declined, or joined and was kicked, and was invited again.

**Cause.** Only the kind of membership was compared, and an invitation has no timeline that could show the change.

**Fix.** The invitation's id is compared too.
