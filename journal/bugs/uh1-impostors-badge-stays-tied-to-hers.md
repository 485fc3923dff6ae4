# uh1. An impostor's replacement stayed tied to his victim's badge

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `TwoDesksTest.anOrganiserWhoReplacesASecondLostBadgeEndsTheFirstToo`, and the two tests after it
- **Cost:** a desk reads the retirements at each refresh

**How it showed,** as uh1 to uh4. An organiser's Replace ended a badge and then refused. The victim inherited her impostor's ban from the venue, and was erased with him by the folder, or at a desk once her own badge had ended. Someone whose replacement was banned from the venue got a third badge.

**Cause.** The fix of UE2 told an impostor's badge by which badges work now, and did so only in a desk's erasure. That lapsed when hers ended. The step that ends earlier badges before a Replace was never called.

**Fix.** The rule is now where the links are read, and goes by the order of events: a replacement that was retired before the older badge ended is nobody's replacement. A ban from the venue does not say who had the badge, so it counts against the holder until an organiser takes that badge back.

**Later.** That rule split a person who had lost two badges, and [VC1](vc1-who-had-a-badge-was-guessed.md) replaced it.
