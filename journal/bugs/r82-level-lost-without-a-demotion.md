# R82. A change of levels could lower a user without demoting them, so they kept powers that the levels did not list

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `ConcurrentLevelsTest.aFalseBaseTakesNoLevelAwayWithoutADemotion` and the three cases after it, and `Promises.isTakenAwayOnlyByADemotion` in `ConvergenceTest`
- **Cost:** a change of protocol: of two promotions of one user that were made at the same time, the higher holds, where the later did. Histories that `6803a93` wrote keep their verdicts

**How it showed.** In an attack on the merge of levels. Ana made Ben a moderator. An admin with a modified client claimed to have seen Ben at −1, and removed that entry. Ben was then listed at 0, and could still set the topic by citing his promotion.
Honest admins could bring that about too, by promoting Ben to 50 and to 20 across a split.

**Cause.** Whether a change is a demotion is read from the table that it says it replaces. Its effect on the levels in force did not depend on that table.

**Fix.** A change lowers a listed user only if it says that it does, and is then a demotion. Otherwise the entry stays. And a demotion that removes an entry leaves its subject at the default that it lists only if that was in force, or granted by its power.

To count every fall as a demotion would be shorter. But the honest promotion to 20 has no cut, so it would lift all of Ben's bans and deletions.

Two ways to keep an unlisted power remain, and both are cases of [old permissions](../../docs/protocol.md#91-what-no-rule-can-tell-apart), which a demotion ends. One is to lower the default.
The other is to replace, in the older form, an entry that only the older form has set: that is [what an old store holds](r67-upgrade-restores-undone-demotions.md), and its verdicts must stay.

**Review.** Of 6,000 honest histories that `6803a93` wrote, no accepted event is rejected. Those of later builds are [R87](r87-upgrade-from-a-merging-build.md).
`Promises.isNotUndoneByOtherChanges` still asks for one exact level. It differs only for a change that claims to lower nobody, yet lists less than the creation did, and there the old expectation was this bug.
