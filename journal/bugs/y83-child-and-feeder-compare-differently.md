# Y83. A pocketed phone sent digests to a feeder that compared only by room

- **Status:** fixed
- **Found by:** the project's fuzzer, run by a developer
- **Test:** `CrowdedFeedTest.aPocketedPhoneThatSightsFewOfTheCrowdComparesByRoomWhenItsFeederDoes`
- **Cost:** a false feeder can make its child compare by room outside a crowd too, as it could with a false stand. That ends when it has brought nothing for a minute and the child has another peer

**How it showed.** In `lab fuzz --endless --seeds 874915`, one phone fell 2,200 events behind in rooms that it had not joined, and its feeder owed it nothing.

**Cause.** A node that is far behind in a crowd heeds no digests, and tells its children to compare by room. A child believed that only among 16 radios or more, and a phone in a pocket sights fewer than there are.

**Fix.** A child takes its feeder's word for it.

**Review.** `CrowdedFeedTest`'s part fails with the fixes to Y80 to Y83 undone together. 150 fresh seeds of the fuzzer, with floors, walkers and pockets, pass.
