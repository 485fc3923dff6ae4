# vg2. The event's end deleted another venue's store

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** none, since the code is gone
- **Cost:** a server's renamed stores outlast the end again

**How it showed.** With the first fix of [vc9](vc9-stores-set-aside-outlast-the-end.md), `venue end` also deleted last year's store, which had been renamed within `data/`. It missed a store that lay two folders down (vg1).

**Cause.** It never asked whose store it was.

**Fix.** That part was undone, since lost data is worse than a copy that the guide says to delete. To try: delete only a store that names this venue, at any depth, and try again after a kill.
