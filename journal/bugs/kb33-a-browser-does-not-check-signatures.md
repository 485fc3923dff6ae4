# KB33. A browser did not check each private post's signature

- **Status:** fixed
- **Found by:** a review of the code
- **Test:** `sealing.test.ts`: a post whose signature is wrong is not shown, even among true ones
- **Cost:** two hashes for each post, and about five signature checks for each writer. Loading 10,000 messages took 1.4 to 1.5 s in five runs, against 0.8 to 1.1 s before. The machine was busy, and the two were not timed in turn

**How it showed.** A host that had an epoch's secret from a member could show a browser a post in another member's name.

**Cause.** No answer had the enrolments of the posts' devices, and a check of each signature in JavaScript would make a long room slow.

**Fix.** `/keys` proves the writers too. Talk names 80 bits of the hash of its device's last talk, so the browser goes from the newest post back, and checks a signature only where no proved post links to it.

**What was weighed.** Checking only the posts that are drawn would leave search, notifications, edits and votes unchecked.
