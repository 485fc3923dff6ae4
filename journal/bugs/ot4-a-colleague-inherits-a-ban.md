# ot4. `venue make` banned a bystander who shared an email with a nameless ticket

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `PosterVenueTest.aNamelessTicketsBadgeIsNotAColleaguesOnceItsRowIsGone`
- **Cost:** none

**How it showed.** A firm's nameless ticket was banned, revoked and taken out of the export. The next run signed that Bob's badge replaced it, banned Bob, and let an erasure take his talk.

**Cause.** A nameless badge could be anyone's who had its email, and whether it was Bob's was worked out anew at each run, from who was listed then.

**Fix.** A nameless badge is someone's only while she has no badge with a name. If she ever replaces it, that run signs the tie, and later runs read it from the history. So the register needs no new form.

**What is left.** A nameless row that goes in the very run in which a named one with its email comes looks just like a name that was filled in, and is taken for that.
