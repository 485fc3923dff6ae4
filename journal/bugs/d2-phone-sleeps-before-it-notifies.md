# D2. A pocketed phone falls asleep before it shows a notification

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `PocketNoticeTest`
- **Cost:** the processor stays awake for 2.6 s for each batch of notifications, where it was 0.6 s

**How it showed.** A phone with its screen off had stored "Evacuate", and showed it 10 to 91 s later.

**Cause.** Notifications are gathered for 2 s of waking time, and the wake lock was held for 0.6 s.

**Fix.** The lock is held until they are shown. The reproduction passes once its nodes are given the loopback interface: it relied on a node with no interface reaching loopback, which the fix of X4 ended. It takes 70 s of real time, so the project's test holds the same cause in virtual time.

**Review.** A reading of the fix found no way round it. Nothing new was run against it.
