# M5. Refused requests filled a host's memory

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `RequestCostTest.aRefusedRequestForAnUnknownRoomLeavesNothingBehind`, `RequestCostTest.creationsThatAreNeverStoredAreForgotten`
- **Cost:** none measured

**How it showed.** Each write to a room that did not exist was refused, and kept 152 bytes until the next start.

**Cause.** `OrderClock` made a clock for any id. `Composer` remembered every creation that it had drafted.

**Fix.** There is a clock only for a room that is held, and the last 1,024 creations are remembered.

The reproduction now finds 1 byte for each request, as its control does.

**Review.** 67,000 requests for made-up rooms, events and users were sent to 25 endpoints. Between two histograms of the heap only the table of display names grew, which holds 8,192 at most.
