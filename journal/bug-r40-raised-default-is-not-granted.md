# R40. A user whose entry is removed while the default level is raised elsewhere cannot use the new default

- **Status:** open
- **Test:** `ConcurrentLevelsTest.whoeverLosesAnEntryWhileTheDefaultIsRaisedCanUseTheNewDefault`, expected to fail
- **Cost:** none measured
- **Known issue:** if one side of a split removes a user from a room's levels while the other raises the default level, that user is openly refused what needs the new default. Nothing is lost. Give them a level of their own. Harbor's app and tools never change the default.

**How it showed.** The random stories now check that whoever the levels in force allow to act is not refused, and found this.

**Cause.** It came with [the merging of concurrent changes](bug-h2-r2-n3-levels-replace-each-other.md). An event takes its sender's level from the one change that it cites. The change that raised the default still lists the user, and
the one that removed the entry has the old default. Before, one of the two changes would have been undone instead, which was worse.

**Fix.** None was built. An event could take the default from a change that it names in `after`, as it does a lowered right. Its rank and the demotion check would then have to follow, or a user who was demoted by removal could name an old, high default.
The check in `HonestAuthor.hasLevelFor` leaves out unlisted users in rooms whose default was changed, and should then cover them.
