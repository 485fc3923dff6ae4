# co9. On a phone, someone who took another's name got no badge number

- **Status:** partly fixed
- **Found by:** an outside test of partial phones, on real processes
- **Test:** `PartialPhoneTest.aLatePhoneKnowsTheOrganisers`; `andWhoElseBearsTheNameOfSomeoneInItsRooms` is expected to fail
- **Cost:** every phone fetches each organiser's enrolments, about 250 bytes each

**How it showed.** In a busy venue an attendee took the name of an organiser who was in none of a phone's rooms. The phone showed that name with no number.

**Cause.** A node compares only the names that it holds, and a late phone held no organiser's enrolment.

**Fix.** Organisers' enrolments are in the venue's topic, which every phone sweeps. So the name on an organiser's badge is known everywhere.

**What is left.** A phone does not know the name that an organiser has chosen since, nor that of an attendee with whom it shares no room. Servers would have to add namesakes to a room's topic of names, and phones could then no longer compare that topic with each other. It was not built.
