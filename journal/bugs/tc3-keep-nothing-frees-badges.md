# tc3. Revoking an organiser's badge with `--keep-nothing` silently brought back every badge that she had revoked

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `VenueCommandTest.keepingNothingUpholdsTheSanctionsThatWereNotAThiefs`, `keepingNothingNamesTheSanctionsThatFallAndSparesWhatAServerRestored`, `withNoHistoryAScriptMustSayThatNoneOfAnOrganisersSanctionsStays`
- **Cost:** for a badge of the staff, the command copies a history

**How it showed.** A stolen badge that she had revoked worked again, and an erased person's messages showed again.

**Cause.** Her retirements are events of her own badge, and fall with it.

**Fix.** The command lists her retirements, erasures and bans from the venue, and asks which stay. `--uphold` gives the answer beforehand. Those become the tips of the revocation's cut, so there is no moment in which a stolen badge works.

**Why it asks.** Her retirement of a badge and a thief's are the same bytes. To keep all would make a thief's erasures final, and undoing those is what the option is for.

**The second fix.** A script that gave no `--uphold` still undid all, and so did a run with no history at hand. A command that could undo a sanction now refuses until it is told what to do. It asks nothing only where a history that is up to date shows no sanction, since a stopped or lagging one proves nothing. To require the option for every organiser was simpler, but would have broken scripts that can do no harm.
