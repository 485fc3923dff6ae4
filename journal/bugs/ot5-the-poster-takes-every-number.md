# ot5. Adding servers gave the poster every badge number that was left

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `PosterVenueTest.serversThatAreAddedOneByOneLeaveAThirdOfTheNumbers`
- **Cost:** a server that is added after the budget is spent admits nobody by the poster. A note says so

**How it showed.** Four runs that each added servers left 11 of 65,500 numbers, and twenty late tickets made `venue make` fail.

**Cause.** The budget was per pair of server and witness. A new server changed the pairs, and the lots of the old ones no longer counted.

**Fix.** Every lot that was ever given counts against two thirds of what attendees and desks leave. A server's shortfall is over all its lots whose witness is still listed. Lots are given until a round adds none, so a run with unchanged files takes nothing.

**What failed.** The first version gave a server that held enough no lot for a witness that was added later. An outside test of the fix (xd2) pointed out that this may be the only witness in its reach. Each pair now gets an eighth of a server's share at least.
