# N9. `venue make` gave one person another's badge

- **Status:** fixed
- **Test:** `VenueMakeTest.whoeverLosesABadgeDoesNotGetThatOfSomeoneWhoSharedTheirEmail`, `VenueMakeTest.anotherNameUnderAnEmailKeepsTheBadgeOnlyIfItIsACorrection`
- **Cost:** a name that is changed by more than its spelling gets a new badge

**How it showed.** Ana and Ben were booked under one email. Ben cancelled, and Ana's badge was lost and revoked. `venue make` then listed Ben's valid code as hers.

**Cause.** Any other name under an email that only one person now had was taken for a corrected name, before looking for a revoked badge with the right one.

**Fix.** A badge with the holder's own name comes first, revoked or not. A name counts as corrected only if the email has only ever had one, and the new one is like it (`Spelling`): the same but for case, accents, added words or a slip or two.
That also mends a commoner case with the same cause, where a ticket goes to a colleague under the same email. Two people whose names are that close and who follow one another under one email still cannot be told apart;
the tool then notes that the badge has the old name.

The reproduction passes.
