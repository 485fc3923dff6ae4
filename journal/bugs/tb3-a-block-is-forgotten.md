# tb3. Blocking someone on a second device unblocked those blocked on the first

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `session.test.ts`, `choices.test.ts`
- **Cost:** Each list remembers the last 100 that were taken out

**How it showed.** A phone and a laptop each blocked one person, at different gateways. When they met, only one was blocked.

**Cause.** The later list won whole. So did the list of muted rooms.

**Fix.** Both lists keep a time for each member, also for one that was taken out, and the latest choice for each wins (`choices.ts`). A list of an earlier release gives its one time to all.
