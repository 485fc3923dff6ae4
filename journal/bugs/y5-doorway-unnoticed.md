# Y5. Two rooms that touch through two silent people stay apart for ten minutes

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `SparseTalkTest.twoRoomsThatTouchThroughTwoSilentPhonesJoinUp`
- **Cost:** format: two spare bits of the Bluetooth presence, whose version is now 3; a few more beacons where partitions touch

**How it showed.** Two rooms of 60 were linked by two people in a corridor. Messages took 354 to 658 s to cross.

**Cause.** Only a leaf's beacon reveals another partition, and under light talk a leaf in such a crowd sends one every half hour. The two phones saw each other's advertisements, which said nothing of partitions.

**Fix.** A listener advertises two bits of a hash of its partition's name and its beat; the advertisement has no room for more. A phone that sees them differ from its own for 8 s has its leaf beacon, ever more rarely, and the election does the rest. The reproduction passes on five seeds, and caught up in 26 to 35 s. A radio that has no advertisements, which exists only in the lab, still waits for a leaf's turn.

**Review.** The simulated reproduction holds on a fresh seed, with all the fixes to sync together.
