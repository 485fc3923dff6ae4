# ap27. A second device at another gateway counted everything as unread

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `RoamingIT.aSecondDeviceAtAnotherGatewayKnowsWhatSheHasRead` and `aPageThatStaysOpenHearsWhatSheReadsAtAnotherGateway`; `OwnStateIT`
- **Cost:** a few hundred bytes between her hosts for each upload of marks, at the lowest priority

**How it showed.** She had read everything on her phone. Her laptop showed hundreds unread, and old mentions.

**Cause.** What was read was kept at the hosts that a device had used, and never left them.

**Fix.** The nodes pass [her own state](../own-state.md) on among themselves.

**What failed.** At first a further browser called at each host once for each visit. Two pages that stayed open then never heard of each other, and marks on a phone's node were out of reach. Calling every few minutes would have counted her as present at every host.
