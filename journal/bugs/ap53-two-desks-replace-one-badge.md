# ap53. Two desks replaced one badge with no warning

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `TwoDesksTest.aBadgeThatOneDeskHasReplacedIsRetiredAtTheOtherAndNotReplacedAgain`, `ofTwoReplacementsThatWereMadeApartOneIsListedToBeRetired`
- **Cost:** that of tc4

**How it showed.** Both replacements signed in, and the first desk went on saying that the old badge worked after the second had retired it.

**Cause.** A desk read what was replaced, and what waited, from its own ledger alone.

**Fix.** Now [the history ties a person's badges](../one-holder-many-badges.md). A desk refuses a badge that another has replaced, and every desk lists the same waiting ones. Two desks that are cut off from each other can still both replace one. Once they meet, both list the older replacement for retiring.
