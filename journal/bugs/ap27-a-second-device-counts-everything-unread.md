# ap27. A second device at another gateway counted everything as unread

- **Status:** partly fixed
- **Found by:** an outside test of the app
- **Test:** `RoamingIT.aSecondDeviceAtAnotherGatewayKnowsWhatSheHasRead`. What stays has `aPageThatStaysOpenHearsWhatSheReadsAtAnotherGateway`, which is expected to fail
- **Cost:** a user's further browser calls at each host whenever its page is opened

**How it showed.** She had read everything on her phone. Her laptop showed hundreds unread, and old mentions.

**Cause.** What was read is kept at the hosts that a device has used, and never crosses the mesh.

**Fix.** A page that finds a membership which another of her devices has signed asks each of the venue's hosts in turn, and leaves its own marks there. It does so at each visit.

**What was weighed.** Taking all that is older than a new device for read would hide mentions which she has never seen. Carrying the marks as events would spend her badge and the air on each glance.

**What stays.** While both pages stay open at different hosts, neither hears what the other reads. Asking every few minutes would count her as present at every host, in the status page's figures and in the choice of a host. Marks on a phone's own node are out of a browser's reach.
