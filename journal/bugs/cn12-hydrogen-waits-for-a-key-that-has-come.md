# cn12. Hydrogen showed "Waiting for the key" after the key had come

- **Status:** fixed
- **Found by:** an outside test of the connectors
- **Test:** `SealedRoomsTest.aStockClientHearsEveryTextWhoseKeyCameLateAndNoStandIn`
- **Cost:** until the key comes, a stock client's syncs do not show that there is a message. `messages` still does

**How it showed.** Ana joined a sealed room in Hydrogen, and the grant followed at once. The stand-in stayed for good.

**Cause.** The stand-in had the real event's id. In Matrix an event never changes, so Hydrogen kept what it had stored.

**Fix.** A stock client's syncs leave such a post out, and give it late ([cn10](cn10-a-bot-never-hears-what-had-a-late-key.md)). A made-up edit would not mend a reaction or a file.
