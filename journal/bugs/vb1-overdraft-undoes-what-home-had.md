# vb1. An overdraft undid deletions that the home server had, beyond 16 rooms or devices

- **Status:** fixed
- **Found by:** an outside test of the core
- **Test:** `KeepTest.norThoseInManyRoomsOrFromManyDevices`
- **Cost:** a moderator who overdraws costs a server about 2.6 kB of its share for each room in which she has moderated

**How it showed.** A moderator deleted a message in each of 40 rooms and overdrew her badge, and 24 of them showed again. So did one in a single room, after decoy deletions from 16 other devices.

**Cause.** A server signed at most 16 `KEEP`s to [retain one badge's moderation](r20-what-an-overdraft-still-voids.md), and only one in a room, which can name 16 chains.

**Fix.** It signs as many as it takes. Her own allowance bounds them, since each room or device costs her more than it costs the server.

The limit of 16 applies again once the server has spent half of its share, which it needs for restoring talk. At a home server that takes about five hostile moderators with over a thousand rooms each.
