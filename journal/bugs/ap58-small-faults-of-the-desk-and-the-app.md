# ap58. Seven small faults of the desk and the app

- **Status:** partly fixed
- **Found by:** an outside test of the app
- **Test:** `DeskIT.noReloadNorLostAnswerNorListedNameMakesASecondBadge`, `aVolunteerWithNoNetworkFindsPeopleAndPrintsBadgesThatWorkAnywhere`; `ReplacementBadgeTest.aTalkThatMovesLeavesTheTopicThatTheAppGaveItsRoom`
- **Cost:** none

| How it showed | Fix |
| --- | --- |
| The desk found "O'Brien", but not "O’Brien" | It takes all apostrophes alike |
| It cut a long name without asking | It refuses, and says how much fits |
| A lone desk offered Retire, and then said to try again | It offers none, and says to connect it |
| Moving a room's only talk overwrote the topic that was set in the app | A topic that is made from the programme gives way to the app's, if a history is at hand |

**What is open.** After "Leave them withdrawn", the author still reads "Waiting for a moderator". An unban has no line in the timeline. With three banners, a long one is cut off with no sign.
