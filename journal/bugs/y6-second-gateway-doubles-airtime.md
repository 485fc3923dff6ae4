# Y6. A second gateway in a hall doubled the Bluetooth traffic

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BusyVenueTest.aSecondGatewayInAHallDoesNotDoubleItsBroadcasts`
- **Cost:** none measured

**How it showed.** Traffic was 4.8 to 5.0 times the message bytes.

**Cause.** Each gateway's basin passed for a network of its own, so both stayed hubs.

**Fix.** The network takes the greatest name in reach. The reproduction passed on three seeds, at 2.6 to 2.9 times.
