# R87. An upgrade from a build of schema 6 to 8 can undo one of two concurrent changes of levels

- **Status:** no fix exists
- **Test:** `ConcurrentLevelsTest.whatALaterBuildHadMergedInTheOlderFormStaysMerged` (expected to fail)
- **Cost:** none
- **Known issue:** If a store was written by a build of schema 6 to 8, and two people changed a room's levels unseen by each other, only one change holds after the upgrade. Rarely, a ban or a message that rested on the other is withdrawn, on every node alike. Upgrade between events, or check each room's levels afterwards.

**How it showed.** `b74c21f4` wrote 6,000 random histories of honest users, full of splits and changes of levels, and today's rules judged them. 29 accepted messages were withdrawn, 80 came back, and 625 changes of levels were overruled.
Without the fixes of [R82](bug-r82-level-lost-without-a-demotion.md) and R84, it is 25 messages. Of 6,000 histories that `6803a93` wrote, no accepted event was rejected.

**Cause.** Those builds merged concurrent changes, but signed many in the older form. The fix of [R67](bug-r67-upgrade-restores-undone-demotions.md) has that form replace the table again, as it did in `6803a93`.

**Fix.** None exists. Both builds sign the same bytes for the two changes in the test, and show different levels. Every node must judge the same events alike, whichever build it was upgraded from, so only one of the two can be kept.
It is the one that all earlier builds showed.
