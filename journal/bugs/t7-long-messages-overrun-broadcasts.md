# T7. Long messages overran Android's broadcasts while connections stayed idle

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BusyVenueTest.longMessagesInThePhonesOwnRoomTakeTheConnections`
- **Cost:** a copy for each phone while such talk lasts

**How it showed.** With 1,000 bytes a second in the phones' own room, the p90 was 83 s or worse.

**Cause.** Only events in other people's rooms counted as load, and not their bytes.

**Fix.** Bytes count too, in any room, where a copy for each radio in range fits. A swamped gateway with no children dials some. The reproduction passed on four seeds, with a p90 of 0.7 s.

**Review.** The simulated reproduction holds on a fresh seed, with all the fixes to sync together.
