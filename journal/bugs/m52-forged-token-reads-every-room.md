# M52. A made-up number in a sync token cost a query for each room of the venue, for each room of the user

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `QueryPlanTest.arrivalNumbersAreReadOnceHoweverManyAreLookedFor`, `StoreContract.arrivalNumbersComeAndGoWithTheirEventsWhileTheStoreIsOpen`
- **Cost:** 8 to 10 bytes of memory for each event, and one pass over an index, on a node that serves a stock client

**How it showed.** By reading the code. A token can give one arrival number for all of a user's rooms, and it was looked up once for each. With 500 rooms that is 250,000 queries in one turn of the node.

**Cause.** Arrival numbers are indexed only by room, since [a phone's store has no page for another index](h9-bot-misses-a-late-message.md). So `hasArrival` looked in each room.

**Fix.** The store reads the numbers once, when one is first looked for, and keeps them in memory. A hundred made-up numbers now take one query in all.

**Review.** By reading, the numbers in memory follow a rollback, and a token cannot make them be read twice.
