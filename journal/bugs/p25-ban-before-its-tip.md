# P25. A ban that came before the last message that it kept withdrew the earlier ones until then

- **Status:** fixed
- **Found by:** the independent check of the promises
- **Test:** `PlacingTest.norDoesItMeanwhileWithdrawTheTalkThatLeadsToItsTip`, `aNodeThatIsBehindShowsAtEachStepJustWhatTheBanKeeps`, and `Promises.bansHideNothingMeanwhile` in `ConvergenceTest`
- **Cost:** that of [R81](r81-ban-is-inexact-until-its-tips-come.md)

**How it showed.** In the audit, with seed 72002 and honest users only. A moderator banned someone whose 14 events she had all seen. A phone that had shown the first five got the ban before the last, withdrew those five, and showed them again 41 s later.

**Cause.** Since [the fix of R4](r4-one-badge-holds-up-talk.md) a ban is placed without its tips. A tip that was not placed kept nothing.

**Fix.** A ban names each of its subject's events, so whichever a node has are kept at once. For a subject with over 120 events, see [R83](r83-ban-of-a-heavy-talker-hides-a-few-events.md).

The test holds the order of arrival that the audit met. The audit's run was not repeated.

**Review.** The first fix had a ban spare all earlier talk while a tip was missing. That let backdated talk through, which was R81, and it is undone.
