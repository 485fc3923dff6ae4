# R67. An upgrade withdrew what someone did while an older Harbor had wrongly undone their demotion

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `ConcurrentLevelsTest.whatAModeratorDidWhileAnOlderHarborHadUndoneHisDemotionStays`, `itStaysWhenACreatorWhoHasSeenNothingAddsAnAdmin`, `aNewDemotionBindsHimWhateverIsSignedInTheOlderForm`
- **Cost:** every new change of levels holds two tables (12 bytes more, and 2 to 5 for each listed user); a demotion that an older Harbor undid stays undone, as it was shown, until someone repeats it

**How it showed.** 1,575 random histories of honest users were written to SQLite by `6803a93`, and opened. 47 messages that had been accepted were now `DEMOTED`, and some bans, kicks and other acts fell too.

**Cause.** [Concurrent changes of levels are now merged](h2-r2-n3-levels-replace-each-other.md), and old ones were merged too. So a demotion that a concurrent change had undone stood again. Its subject had gone on in good faith,
with the same bytes that a demoted user forges today.

**Fix.** The subject's events cannot be told apart, but the changes can. Every new `SET_POWER` lists the levels that it replaces, and no old one does. One of the older form replaces the whole table, as it did when it was signed.
So the levels in force at each step of an old history are what they were. It leaves alone only the entries that a change of the new form has set, unless it changes those itself. That keeps an old change that
was still unsent from undoing a new demotion, and lets `venue make` add an organiser ahead of all the old changes without disturbing them.

A modified client can still sign the older form, and gains nothing by it. All that the event does to the levels in force is held to the level rule, so its author could have made the same change in the new form.
It has no say over an entry that a new change has set, and a user who cites it is bound by a new demotion as by any other. Whoever the old rule left a moderator is listed as one, and a superior demotes them in the usual way.

`6803a93` then wrote 10,000 random histories of honest users, with its verdicts, and today's rules judged them. No accepted event of any kind was rejected, among them 60,211 messages. Talk that a kick from a public room
had withdrawn came back, as [P2](p2-kick-drops-earlier-messages.md) intends. So did two unbans by honest moderators, which had been judged by an outdated level of their subject.

**Review.** A demoted admin signed the older form, before and after a demotion of either form, and a junior signed it to restore a senior. Nothing was undone. An admin who is still in office can undo a junior's ban with it, but can with the new form too.
The builds of schemas 6 to 8 merged changes and still signed some without `replaced`. Those bytes cannot be told from older ones, so concurrent changes that were made with such a build now replace one another.
