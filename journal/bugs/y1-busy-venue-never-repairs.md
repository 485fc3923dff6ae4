# Y1. While the venue was busy, a missed message was never repaired

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BusyVenueTest.whatEachSideMissedComesWhileTheTalkGoesOn`
- **Cost:** three new wire items, which earlier versions skip; about 15 bytes a second for each phone under heavy talk; 4 bytes of memory for each event of a compared room

**How it showed.** Above about 3.5 messages a second in the whole venue, a phone that stepped out never got what it had missed, and a new member had holes in its history.

**Cause.** Flooded nodes sent no digests, and no room had a digest of its own.

**Fix.** Nodes [compare single rooms](../../docs/sync.md#the-pull), over the whole store, whatever the load. Repairs go through the paced queue. A phone that is no member names what it has carried to its feeder. `RoomReconcilerTest` and `StrangerTest` attack the new items. Both reproductions passed on four seeds each, and the first caught up in 6 to 13 s.

**Review.** Both reproductions hold on a fresh seed, and the test fails without the rounds. Hostile sketches and requests on the smallest frames crash nothing, and their answers are rationed (`HostileItemsTest`). One gap was found, and is closed: [Y41](y41-venue-events-compared-with-feeder-only.md).
