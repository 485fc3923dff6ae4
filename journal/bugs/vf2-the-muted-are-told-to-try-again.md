# vf2. A gateway that was behind told the muted and the kicked to try again

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `CutGuardTest.butWhomItHasKickedOrMutedIsToldSo`
- **Cost:** none

**How it showed.** A gateway's line failed during a backlog. People who had been muted or kicked at that gateway got 503 in place of 403.

**Cause.** [va1](va1-half-refilled-gateway-denies-a-member.md)'s fix took every missing join or level for something that the gateway might lack.

**Fix.** A kick or a mute that the node holds is evidence, as a ban is, so that refusal is final.
