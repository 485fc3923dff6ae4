# cx9, cx21. A page misses an unblock, and signing out drops the last marks

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `choices.test.ts`, for cx9 only
- **Cost:** signing out can take a second longer

**How it showed.** After a gateway's restart, a page that had slept through an unblock never showed what had been hidden. Marks of the last seconds before a sign-out were lost.

**Cause.** A new stream forgot the last ignore list before it compared. Signing out cancelled the timer of the marks.

**Fix.** The page keeps whom a host has hidden across streams. A new host that only lacks a block does not make it read the history again. Signing out uploads first, and waits a second at most.
