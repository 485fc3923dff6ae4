# tb7. With six tabs open, each message took 40 s

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `session.test.ts`
- **Cost:** News takes up to 3 s longer in a fourth tab, until it is touched

**How it showed.** Each scan of a badge or a door's sign opens a tab. In the sixth, nothing was sent until a request timed out.

**Cause.** Each tab held a stream, and a browser has six connections to a host.

**Fix.** Only the three tabs that were used last keep a stream (`StreamLease`). Each other one opens a stream every 3 s, and closes it after the first sync.

**Not tried.** A browser that freezes hidden tabs, and yet keeps their connections. Such a tab cannot close its stream.
