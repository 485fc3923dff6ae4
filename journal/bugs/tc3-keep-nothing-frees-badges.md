# tc3. Revoking an organiser's badge with `--keep-nothing` silently brought back every badge that she had revoked

- **Status:** partly fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `VenueCommandTest.keepingNothingUpholdsTheSanctionsThatWereNotAThiefs`, `keepingNothingNamesTheSanctionsThatFallAndSparesWhatAServerRestored`
- **Cost:** for a badge of the staff, the command copies a history
- **Known issue:** run from a script without `--uphold`, or with no server's history at hand, `--keep-nothing` undoes an organiser's own revocations and erasures with the thief's.

**How it showed.** A stolen badge that she had revoked worked again, and an erased person's messages showed again.

**Cause.** Her retirements are events of her own badge, and fall with it.

**Fix.** The command lists her retirements, erasures and bans from the venue, and asks which stay. `--uphold` gives the answer beforehand. Those become the tips of the revocation's cut, so there is no moment in which a stolen badge works.

**Why it asks.** Her retirement of a badge and a thief's are the same bytes. To keep all would make a thief's erasures final, and undoing those is what the option is for. A script that gives no `--uphold` undoes all, as before, and prints the list.
