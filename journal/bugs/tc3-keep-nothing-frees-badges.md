# tc3. Revoking an organiser's badge with `--keep-nothing` silently brought back every badge that she had revoked

- **Status:** partly fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `VenueCommandTest.keepingNothingNamesTheSanctionsThatFallAndSparesWhatAServerRestored`
- **Cost:** for a badge of the staff, the command copies a history
- **Known issue:** `--keep-nothing` undoes an organiser's own bans, revocations and erasures with the thief's. The command lists those of the whole venue, to be repeated.

**How it showed.** A stolen badge that she had revoked worked again, and an erased person's messages showed again.

**Cause.** Her retirements are events of her own badge, and fall with it.

**Fix.** The command lists each retirement, erasure and ban from the venue that it undoes, with its time.

**What is left.** Whoever revokes must repeat them. To sign them again unasked would make a thief's erasures final, and undoing those is what the option is for.
