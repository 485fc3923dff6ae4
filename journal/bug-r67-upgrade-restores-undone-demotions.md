# R67. An upgrade withdraws what someone did while an older Harbor had wrongly undone their demotion

- **Status:** open
- **Test:** `ConcurrentLevelsTest.whatAModeratorDidWhileAnOlderHarborHadUndoneHisDemotionStays` (expected to fail)
- **Cost:** none measured
- **Known issue:** if a demotion was undone by a concurrent change under an older Harbor, the upgrade makes it stand again, and withdraws the announcements, bans and deletions that its subject made since with the lost level; promote the subject again, who can then repeat them.

**How it showed.** 1,575 random histories of honest users were written to SQLite by `6803a93`, and opened. They are full of concurrent changes of levels. 47 messages that had been accepted were now `DEMOTED`, and some bans, kicks and other acts fell too. No message was withdrawn for any other reason.

**Cause.** [A demotion that a concurrent change had undone now stands](bug-h2-r2-n3-levels-replace-each-other.md). Its subject had gone on in good faith, citing the later levels. Those are the same bytes that a demoted user forges today, which must be rejected.

**Fix.** None was built. No rule can tell the two events apart, but the demotions could be told apart, if each new one carried its `replaced` table and only those bound an event that cites later levels.
Whoever an older Harbor had demoted could then use the old level for good with a modified client. That trades a withdrawn message for a demotion that does not bind, and would not cover a demotion that the old rule had overruled.
