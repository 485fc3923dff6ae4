# H2 (R2, N3). A change of levels undid the changes that its author had not seen, so `venue make` lifted bans

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `ConcurrentLevelsTest`, `ModerationTest.aChangeOfLevelsThatArrivesLateIsAddedToThoseThatAClientHas`, and `Promises.isNotUndoneByOtherChanges` in `ConvergenceTest`
- **Cost:** a change of protocol and format: a `SET_POWER` carries a second table (12 bytes, and 2 to 5 for each listed user), and after concurrent changes another event names a few more ids. Old events decode as before

**How it showed.** One organiser demoted Ben while another, across a split, promoted Ana. Afterwards Ben was a moderator again. `venue make` with one more organiser did worse, with no split: its change was ordered
first, each change from the app lacked the new organiser's entry and was overruled, and the bans and deletions of those promoted in the app fell.

**Cause.** A `SET_POWER` replaced the whole table, as in Matrix. Its author's stale entries counted as changes.

**Fix.** It sets only the entries that its author changed (`LevelChange`), and the level rule is held against just those. `venue make` needed no change. The rest follows from one difficulty: after two concurrent changes, no
event lists the levels in force.

- *What did the author change?* The difference from the table that it cites is not enough. To take back a promotion that the last event does not list would be no difference at all, and whatever the author had merely seen would be
  set again, undoing a third change. So the event carries the table that it replaces. Old events have none, and [keep their old meaning](r67-upgrade-restores-undone-demotions.md).
- *An author can make that table up.* So only its changed entries grant anything to the events that cite it. The others keep the values that its own power gave.
- *What does a newly promoted user cite?* The last event that gives their present level, and in `after` one that gives a lowered right or subject (`LevelCitations`).
- *A demoted user could cite the later, concurrent event, which still lists the old level.* So the last earlier demotion binds too, if the cited levels give more than was in force there.
- A change that builds on one which lost takes over only that one's grants, since it passes them on. Taking over all of it would let one dispute overrule every later change from that side.
- Clients take the last event for the whole state, so the client API shows it with the levels in force.

Judging each event by the levels in force at its place in the walk would need no second table. But a late change that is ordered earlier would then alter what an event had meant. This was reasoned, and not built.

Two changes to the *same* entry still end as the later in the resolved order says, but [only a demotion lowers it](r82-level-lost-without-a-demotion.md). A removed entry and a changed default add up too: see [R40](r40-raised-default-is-not-granted.md).

The reproductions `h2-promotion-across-a-split-undoes-a-demotion`, `r2-venue-make-undoes-moderation` and `n3-venue-make-lifts-bans` pass, as does `h2-move-undoes-her-own-demotion` in the browser.

**Review.** Three attacks on the merge succeeded, and are mended: [R61](r61-overruled-change-unmutes.md), [R62](r62-old-right-with-a-new-level.md) and [R63](r63-demotion-hidden-behind-another.md). The reference model had the same three faults, since they were in the protocol.
With the merge taken out, 18 cases of `ConcurrentLevelsTest` fail.
