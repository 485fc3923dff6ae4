# KB25. A phone went on fetching and keeping rooms that its user was out of

- **Status:** partly fixed
- **Found by:** the project's own review
- **Test:** `EvictionTest.whatIsSaidInAFormerRoomIsEvictedAndWhatSheCouldReadStays`, `aRoomIsFetchedAgainIfTheKickIsWithdrawnHoursLater`, `PartialPhoneTest.aPhoneStopsFetchingARoomLongAfterItsUserWasKicked`
- **Cost:** one more note in a phone's store. Someone whose kick or ban was withdrawn is told of up to 64 more events with her memberships
- **Known issue:** An online phone takes the whole venue while a gateway with no line depends on it. What a phone held of a room an hour after its user left stays on its disk.

**How it showed.** A phone fetched a room from which its user was kicked or banned, and kept all that it overheard of one that she had left. Its disk could fill.

**Cause.** A kick can be withdrawn, and only the room's later events show that. And a receipt in one's own room takes no pledge, so to evict that room could break one.

**Fix.** An hour after a kick or a ban, the phone stops fetching the room (`Departures`). A node that knows the act to be withdrawn adds the room's last 64 acts to its answer about her memberships. While one of those waits, the phone fetches the room again, and then judges the kick for itself.

The phone notes where its log stood when it stopped (`FormerRooms`). What came earlier stays. What comes later is a stranger's talk: a receipt for it takes a pledge, and the rest is cache. A store from an earlier release gets that note with its next event, so its receipts hold too.

**Not built.** To evict the earlier part too, after pledging its tips. It is what she could read, it does not grow, and the file would not shrink.

**What is left.** The act that withdraws a kick is missed if it comes over an hour late, the phone holds 64 acts that are ordered after it, and no other follows. She can still join again.
