# ap27. A second device at another gateway counted everything as unread

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `RoamingIT.aSecondDeviceAtAnotherGatewayKnowsWhatSheHasRead`
- **Cost:** a user's further browser signs in once at each host

**How it showed.** She had read everything on her phone. Her laptop showed hundreds unread, and old mentions.

**Cause.** What was read is kept at the hosts that a device has used, and never crosses the mesh.

**Fix.** A new page that finds a membership which another of her devices has signed asks each of the venue's hosts once, in turn. One that does not answer is asked at the next visit.

**What was weighed.** Taking all that is older than a new device for read would hide mentions which she has never seen. Carrying the marks as events would spend her badge and the air on each glance.

**What stays.** Two devices that go on using different hosts do not hear what the other reads later. Marks on a phone's own node are out of a browser's reach.
