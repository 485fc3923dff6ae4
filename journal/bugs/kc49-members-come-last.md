# KC49. A new phone gets a large room's members last

- **Status:** partly fixed
- **Found by:** [the load test](../where-the-time-goes.md), and then an outside test of a phone as a real process
- **Test:** `MembersFirstTest`, `WindowTest.pagesOfMembersBringTheSilentWithTheirNamesAndThoseWhoLeft`, `ServingThePastTest`
- **Cost:** a new kind of page. Each sweep that lacks 10,000 events is named all members again, at four bytes for each join and enrolment. Old talk starts later by as long as the members take

**How it showed.** A new phone showed 2,766 of a room's 18,148 members for over five minutes.

**Cause.** A sweep goes from new to old, and brings a join early only if later talk rests on it. Most members joined on the first day and said nothing.

**Fix.** Once its newest listing is on order, such a sweep asks the server for pages of members, and the old talk waits for them (`MemberPages`).
In a room of 18,000 members and 186,000 events, a real phone had them all after 38,800 events, where it took all 186,000. [The options and figures](../serving-the-past.md).

**What remains.** The goal of 10 s is missed, since the phone's own thread needs about 15 s for 18,000 enrolments and joins. The count is not marked as incomplete meanwhile.
Over Bluetooth, from another phone, and where fewer than 10,000 events are missing, the order is as it was.
