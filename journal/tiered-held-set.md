# An enrolment moved two million entries

**The problem.** In the first [full-size run](venue-on-one-core.md) with two million events stored, the whole venue signed in 270 people a second, and four of its six shares gave up. In a profile, 89% of a home server's node thread was `arraycopy` in `HeldSet.insertListing`.
The set is sorted by position, and an enrolment has no clock, so each went in before all the talk: 42 MB moved, which took 2.5 ms. Every server stores every enrolment, so more servers did not help. A phone that fetches a long room from its newest end paid the same for each message.

| Option | An entry at the front of two million | |
| --- | --- | --- |
| Sorted arrays, as before | 2,000,000 moves | |
| Spare room at both ends | Up to 50,000 moves | An outage's backlog goes in at the middle, and is not helped |
| A gap buffer | 2,000,000 moves | Sign-ins and talk alternate, at opposite ends |
| A B-tree with counts | About 100 moves | Every scan by index would be rewritten, and 12,000 simulated phones would pay for its objects |
| **A tiered vector in the same arrays** | At most 5,100 moves | Built, as `TieredHints`. An index still finds its entry in one step, and a set of under 2,048 has no more memory |

The order, the sums and the counted steps are the same, so no seeded run changes.

| 30,000 sign in at once, one run each | Before | After |
| --- | --- | --- |
| Until 15,000 at three home servers have signed in | Over 80 s, and they gave up | 14 s |
| Events that a home server stores in a second, at most | 370 | 1,330 |
