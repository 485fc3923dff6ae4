# N21. One forged frame put a phone's venue time back until its next start

- **Status:** partly fixed
- **Test:** `RoamingOrderTest.aPhoneThatAStrangerHasPutBehindComesRightOnceOthersTalk`
- **Cost:** one more question about the time, after each lie
- **Known issue:** By reading, a member with a modified client can make a cut-off gateway whose clock is fast forget the home server's correction, and two phones that were told the same false time can confirm each other. Messages can then be ordered out of real time, and none is lost.

**How it showed.** In the review of [P4's fix](bug-p4-order-across-hosts.md). A phone that had just started overheard a false answer about the time. From then on its events in quiet rooms were ordered an hour early.

**Cause.** The answer confirmed the time, and a confirmed time was never doubted again. The test of such lies addressed them to a node that had not asked, which drops them, so it showed nothing.

**Fix.** A node that was put back asks again when it sees others' events ordered by its own wall clock. Both tests now send the lie so that it is overheard. While a stranger goes on lying he can still do this, as he can delay messages.

**Review.** By reading, the new doubt also applies to a gateway that the home server has corrected, which opens the attack above. Neither case has been run, and neither has a test. Left to try: never doubt a time that the home server gave.
