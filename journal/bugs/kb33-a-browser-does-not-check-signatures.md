# KB33. A browser does not check each private post's signature

- **Status:** open
- **Found by:** a review of the code
- **Test:** `sealing.test.ts`: a post whose signature is wrong is not shown, which is expected to fail
- **Cost:** none

**How it shows.** A host that has an epoch's secret from a member can show a browser a post in another member's name.

**Why it stays.** The browser would need the enrolment of every post's device, which no answer has now. Over plain HTTP it must check signatures in JavaScript, which a room of 10,000 messages would make slow. Checking only the posts that are drawn could work, and was not built.
