# TG2. `venue make` gave one person's badge to a later namesake

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `VenueMakeTest.whoeverHasGainedAnEmailLosesNoBadgeToALaterNamesake`
- **Cost:** none

**How it showed.** Someone gained an email and kept her badge. A namesake with no email was then listed, and got that badge.

**Cause.** [OP6](op6-upgrade-gives-second-badges.md)'s fix guessed the link anew at each run, and the register kept her old key.

**Fix.** The register learns the new key in the run that finds it.
