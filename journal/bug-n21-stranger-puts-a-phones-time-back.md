# N21. One forged frame put a phone's venue time back until its next start

- **Status:** fixed
- **Test:** `RoamingOrderTest.aPhoneThatAStrangerHasPutBehindComesRightOnceOthersTalk`
- **Cost:** one more question about the time, after each lie

**How it showed.** In the review of [P4's fix](bug-p4-order-across-hosts.md). A phone that had just started overheard a false answer about the time. From then on its events in quiet rooms were ordered an hour early.

**Cause.** The answer confirmed the time, and a confirmed time was never doubted again. The test of such lies addressed them to a node that had not asked, which drops them, so it showed nothing.

**Fix.** A node that was put back asks again when it sees others' events ordered by its own wall clock. Both tests now send the lie so that it is overheard. While a stranger goes on lying he can still do this, as he can delay messages.
