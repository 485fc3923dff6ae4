# co9. On a phone, someone who took another's name got no badge number

- **Status:** fixed
- **Found by:** an outside test of partial phones, on real processes
- **Test:** `PartialPhoneTest.aLatePhoneKnowsTheOrganisers`, `andWhoElseBearsTheNameOfSomeoneInItsRooms`, `evenIfItWasOffWhenAnOutsiderTookThatName`
- **Cost:** every phone fetches each organiser's enrolments, about 250 bytes each, and the name of one namesake for each person of its rooms who has any

**How it showed.** In a busy venue an attendee took the name of an organiser who was in none of a phone's rooms. The phone showed that name with no number.

**Cause.** A node compares only the names that it holds, and a late phone held no organiser's enrolment.

**Fix.** Organisers' enrolments are in the venue's topic, which every phone sweeps. So the name on an organiser's badge is known everywhere.

**The other half** (tf4) was someone who took an attendee's name. A node now names one namesake of each author among the needs of a page or a listing, and a server names both to each other's rooms when one joins or is renamed.
To number every chosen name on a partial phone would have needed no sync, but phones and servers would then have shown most renamed people differently.

**The rest** was a phone that was offline when an outsider took a member's name, since no comparison found a namesake. A room's topic of names now also holds the name of each person's namesake with the lowest number. A phone that has been given that one makes the same choice, so phones still compare with each other.
A phone of an earlier build counts that topic differently, and keeps fetching those names again, so phones must be upgraded with their servers. A phone that misses a namesake's change to another name keeps the number, which is needless but not misleading.

The first form of this fix asked for the namesake of every author in a page. A revocation has no author, so a page that carried one stopped its server. The simulator has no finder of names, and only `OldReleasesIT` showed it. `RevocationInAPageTest` now fails without the mend.
