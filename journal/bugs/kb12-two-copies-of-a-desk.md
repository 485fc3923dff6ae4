# KB12. Two copies of a desk's folder print the same numbers

- **Status:** partly fixed
- **Found by:** a review of the known issues
- **Test:** `TwoDesksTest.aCopyOfADeskStopsBeforeAnyBadgeOfTheOtherIsUsed`, `twoCopiesOfADeskThatNeverMeetCanIssueOneNumberAndStopOnceTheyDo`
- **Cost:** that of tc4

**How it showed.** A desk's folder was started twice. Neither copy stopped until someone had signed in with a badge from the other.

**Cause.** A badge was known only by its holder's enrolment.

**Fix.** A desk announces each badge as it issues it, since [the history ties a person's badges](../one-holder-many-badges.md). A copy stops as soon as it hears of one.

**What no fix can do.** Two copies that have no network start from the same bytes, and each is exactly like a single desk, which must be able to issue all of its numbers. So they can overlap. Each starts at a random place, which makes that a chance of about 2*n* in 1,000 after *n* badges each. Asking a server first would end that, and with it the promise that a desk needs no network.
