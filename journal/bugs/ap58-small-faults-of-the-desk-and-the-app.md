# ap58. Seven small faults of the desk and the app

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `DeskIT.noReloadNorLostAnswerNorListedNameMakesASecondBadge`, `aVolunteerWithNoNetworkFindsPeopleAndPrintsBadgesThatWorkAnywhere`; `ReplacementBadgeTest.aTalkThatMovesLeavesTheTopicThatTheAppGaveItsRoom`; `UrgentIT.aLongOneAmongThreeHasAShadowWhereItIsCutOff`, `RoomsIT`, `RestoreIT`
- **Cost:** none

| How it showed | Fix |
| --- | --- |
| The desk found "O'Brien", but not "O’Brien" | It takes all apostrophes alike |
| It cut a long name without asking | It refuses, and says how much fits |
| A lone desk offered Retire, and then said to try again | It offers none, and says to connect it |
| Moving a room's only talk overwrote the topic that was set in the app | A topic that is made from the programme gives way to the app's, if a history is at hand |
| After "Leave them withdrawn", the author still read "Waiting for a moderator" | That choice is only in one moderator's browser, and another may differ. So it says that a moderator can restore it |
| An unban had no line in the timeline | It has one |
| With three banners, a long one was cut off with no sign | A shadow shows while there is more to scroll to |

The list of rooms later said "Your messages wait for a moderator" in the same case. It too now says that a moderator can restore them. A page also asks for such talk once after it opens, since it may have been withdrawn while the page was closed (vc4).
