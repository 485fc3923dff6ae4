# ue2. Erasing an impostor erased his victim

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `TwoDesksTest.aReplacementThatAnImpostorGotIsTakenBackWithoutHarmToTheHolder`, `DeskIT.aProgramIsOnlyToldOfThatBadge`
- **Cost:** a program must call `/erase` for each badge

**How it showed.** A volunteer gave a replacement of Ana's badge to someone else. `/erase` of that one, from a hosted device, erased Ana too. At a desk, revoking his badge retired hers.

**Cause.** The fix of OP4 acted for good on a volunteer's word. A desk had always ended the badges before the one that it revoked.

**Fix.** `/erase` erases one badge and names the others, and the app asks about each by its name. Revoking a replacement at a desk leaves the older badge alone, and the two then count as different people's. The desk's question lists the badges that it will erase.

**Not chosen.** Trusting a link once its older badge has ended. A stolen desk can claim to have replaced a badge that was honestly retired.
