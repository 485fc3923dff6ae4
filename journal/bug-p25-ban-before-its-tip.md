# P25. A ban that came before the last message that it kept withdrew the earlier ones until then

- **Status:** fixed
- **Test:** `PlacingTest.norDoesItMeanwhileWithdrawTheTalkThatLeadsToItsTip`, `ifThatTipIsLostASecondBanStopsBackdatedTalk`
- **Cost:** a change of protocol; until a ban's tips have come, a modified client can still post as its subject with an earlier time, and that is withdrawn when they come

**How it showed.** In the audit, with seed 72002 and honest users only. A moderator banned someone whose 14 events she had all seen. A phone that had shown the first five got the ban before the last, withdrew those five, and showed them again 41 s later.

**Cause.** Since [the fix of R4](bug-r4-one-badge-holds-up-talk.md) a ban is placed without its tips. A tip that was not placed kept nothing.

**Fix.** While a tip of its subject is missing, a ban keeps the subject's talk that is ordered before it. All that an honest moderator was shown is. The membership ends at once, and later talk, moderation and invitations are cut at once.
When the tips come, the cut decides as before. If a tip is lost with every disk that held it, the earlier talk stays, and a second ban, from a device that never showed the lost message, ends the backdating. At `6803a93` such a ban never took effect at all.

The test holds the order of arrival that the audit met. The audit's run was not repeated.

**Review.** Random histories in batches, with restarts, on SQLite and PostgreSQL too, left no two nodes different. But the subject can prolong the wait with a flood, a browser's hostile host can make it endless,
and only talk is spared. That is [R81](bug-r81-ban-is-inexact-until-its-tips-come.md).
