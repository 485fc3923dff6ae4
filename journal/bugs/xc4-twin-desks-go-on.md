# xc4. Two copies of a desk give two people one number, meet, and neither stops

- **Status:** open
- **Found by:** an outside test of the operator's tools
- **Test:** `TwoDesksTest.twoCopiesOfADeskAndItsLedgerStopOnceTheyMeet`, expected to fail
- **Cost:** none

**What should hold.** Two copies of a desk both stop once they meet.

**How it showed.** A desk has issued one badge. Its folder is copied with `data/` to a spare laptop. Cut off, each gives a walk-in a badge, and both get **the same number**, every time, since the next number follows from the ledger's first line. Both then reach the home server, and all hold the same events. 75 s later neither desk has an obstacle, and a further badge is issued. Alice and Bob are one user, and nobody is told. By reading, a desk's disk image or `data/` that is put back does the same, and a copy that has issued more than the other never stops. Control: a copy without `data/` stops both.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `Desk.refresh` sets `hasTwin` only for a number of its range that is *not in its own ledger*. `Lineages` keeps only the first word on a badge, so the second announcement is never seen, and `Announcer` signs none if the other's came first. `nextNumber` is random only for an empty ledger.

**Fix to try.** Put a random nonce (or the badge's key) into each ledger line and its announcement. Treat any announcement or enrolment in the range that differs from the ledger's line as a twin, and list that number for the organiser. Draw each number at random among the free ones.
