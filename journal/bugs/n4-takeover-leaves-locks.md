# N4. A standby could take over and then never write

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `LeaseTest.norIfTheLeaseRunsOutInTheMiddleOfItsClaim`
- **Cost:** none measured

**How it showed.** The holder's machine lost power inside a transaction. The standby got the lease, waited 15 s for the dead holder's row locks, stepped down, and did the same again, for as long as PostgreSQL kept the dead session.

**Cause.** `Lease.claim` ended the holder's sessions in one statement and took the lease in another, and each tested the expiry for itself. If the lease ran out between them, nothing was ended, and the holder's name was overwritten.

**Fix.** The first statement returns the epoch whose sessions it has ended, and the second takes only that epoch. A lease that runs out in between is claimed at the next try, 200 ms later. In the reproduction the standby now confirmed a message after 5 s.

**Review.** The test fails without the fix. With two real home servers, under steady posts, the holder was frozen four times, and the other served after 4 s each time. All 556 confirmed messages were kept, in order.
