# tc11. A name that was corrected to ł, ø or đ got a second badge

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `TicketExportsTest.aNameThatGainsAStrokeKeepsItsBadge`
- **Cost:** none

**How it showed.** Michal was corrected to Michał, and `venue make` issued a new badge.

**Cause.** Accents are dropped by Unicode's decomposition, which leaves letters with a stroke whole.

**Fix.** Those letters count as their plain forms.
