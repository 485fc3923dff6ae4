# cn10. A bot never heard private messages whose key came late

- **Status:** fixed
- **Found by:** an outside test of the connectors
- **Test:** `SealedRoomsTest.aStockClientHearsEveryTextWhoseKeyCameLateAndNoStandIn`
- **Cost:** after a grant, each stock client's syncs search the room, a page at a time

**How it showed.** A bot heard "Waiting for the key" 30 times, and after the grant only the last 20 texts.

**Cause.** A grant was only a gap. After a gap a stock client gets what has arrived since, and the room's end. These messages had arrived before.

**Fix.** The search that gives back what was rejected at a gap also gives what had no key then. It tells that from the order in which the post and the grant arrived, so it holds across a restart.
