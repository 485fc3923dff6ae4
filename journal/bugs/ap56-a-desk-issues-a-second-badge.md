# ap56. A desk dropped a new badge's only copy, or issued a second

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `DeskIT.noReloadNorLostAnswerNorListedNameMakesASecondBadge`
- **Cost:** the tab's session storage holds a new badge until Done, and the desk's memory the last 16

**How it showed.** A reload dropped the new badge. A retry after a lost answer made two entries, and a listed attendee got a second badge.

**Cause.** The badge was only in the page's memory, a request had no id, and nothing compared a walk-in with the list.

**Fix.** The tab keeps the badge until Done. A request has an id, and a repeat gets the same badge. A name and email that the desk knows are refused. If an email is lacking on either side, the volunteer must say that it is someone else.

**Not chosen.** Deriving each badge's secret from the desk's key, so that it could be shown again. Whoever had the desk's password could then become any walk-in unnoticed. If the desk dies before its answer, the volunteer is told of the badge, and replaces it.
