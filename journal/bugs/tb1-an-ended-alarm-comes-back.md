# tb1. An ended or corrected alarm came back at a host that was behind

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `urgent.test.ts`
- **Cost:** none

**How it showed.** After a correction the page moved to a gateway that had not heard of it, and showed both the north door and the south.

**Cause.** The page kept only what was running, so it forgot each end.

**Fix.** It keeps the last 50 ends, each with its event. One runs again only under a later pin, or if the host holds that event and yet says so. `/urgent` tells the ends of those that the page names.

**Open.** An announcement that went because its sender was banned or revoked has no such event, and shows again at a host that lacks the ban.
