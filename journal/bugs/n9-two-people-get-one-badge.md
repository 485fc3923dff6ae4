# N9. `venue make` gave one person another's badge

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `VenueMakeTest.whoeverLosesABadgeDoesNotGetThatOfSomeoneWhoSharedTheirEmail`, `VenueMakeTest.anotherNameUnderAnEmailKeepsTheBadgeOnlyIfItIsACorrection`
- **Cost:** a name that is changed by more than its case, accents or punctuation gets a new badge

**How it showed.** Ana and Ben were booked under one email. Ben cancelled, and Ana's badge was lost and revoked. `venue make` then listed Ben's valid code as hers.

**Cause.** Any other name under an email that only one person now had was taken for a corrected name, before looking for a revoked badge with the right one.

**Fix.** A badge with the holder's own name comes first, revoked or not. A name counts as corrected only if the email has only ever had one, and the new one is like it (`Spelling`): the same but for case, accents, punctuation and spaces.
That also mends a commoner case with the same cause, where a ticket goes to a colleague under the same email.

The reproduction passes.

**Review.** Both tests fail without the fix. The first fix allowed a slip or two and added words, so Daniela Garcia would have got Daniel Garcia's badge, and a son his father's. Only the spelling of the same letters may now differ.
