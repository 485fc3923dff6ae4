# PR2. A ban from an old store was signed while its subject's talk was arriving

- **Status:** fixed, but for an image whose catch-up brings nothing for a minute, or whose app starts twice
- **Found by:** the project's own tests, after a change to sync had redrawn them
- **Test:** `RecoveryTest.aBanFromAnOldStoreKeepsWhatSheHadSeenWhateverTheClocksSay`, on the draw of this fix's commit
- **Cost:** a liar who sends false shares just after a moderator's start can hold her ban up for 28 s, and not 14

**How it showed.** A moderator's phone came back with an old store, and her ban withdrew 400 messages that she had seen.

**Cause.** Such a ban waits until no earlier event has come for 14 s. Her first question was heard only after 9 s. A hundred shares of the first parcel had then come, but it lacked one more, so no event had.

**Fix.** While a parcel is half received, the wait is 28 s (`CatchUpState.getsEarlierEvents`). With a store that is plainly old, the ban now waits as after a lost disk, even if nothing has come (`RecoveryTest.orIfNoneOfItComesForHalfAMinute`, which fails without that). After an image of the disk, a catch-up of which nothing has come in 14 s is still withdrawn, as [the documents say](../../docs/starting.md).

The test failed without the fix on the draw of the fix's own commit. Later changes redraw it, and it was not checked
again, so it may pass without the fix now. A test that holds a parcel half received on purpose is still wanted.

**After an image.** Nobody puts back an image without a boot, and a node can see that. So after a reboot the ban now waits as with a store that is plainly old, while a neighbour is ahead. `RecoveryTest.evenIfHerWholePhoneWasPutBackFromAnImage` withdrew all 20 messages without that. The cost is that a liar can hold a ban for a minute after a reboot, and not for 14 s. A clock that cannot tell a reboot, as the simulator's, keeps the 14 s.

**What failed.** Waiting so after every start failed `aModeratorWhoLostNothingBansThoughANeighbourIsAhead`. A wait with no end would let anyone in range stop all moderation, since a neighbour who names talk and gives none may be a liar. So `howeverLateItsCatchUpBegins` is expected to fail.

**A second start.** The doubt is kept only in memory, so a second start of the app in the same boot ends it, and the wait is 14 s again. A review showed that, and `evenIfTheAppStartsAgainAfterThatBoot` is expected to fail. The fix to try is to keep the doubt in a mark until the first catch-up has ended.
