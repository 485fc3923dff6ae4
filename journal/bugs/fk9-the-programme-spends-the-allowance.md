# fk9. A changing programme spent the venue's allowance, and then no badge could be made

- **Status:** fixed
- **Found by:** an outside test of what other products' users have met
- **Test:** `ProgrammeTest.aChangedAbstractRewritesTwoPagesAtMost`, `abstractsThatChangeWithoutEndNeverStopTheTalksOrTheBadges`
- **Cost:** after about 13 MB of changes the abstracts are no longer updated

**How it showed.** At the 23rd version of a programme of 1,300 talks, `venue make` ended with "this badge has signed all that it may", and newcomers got no badge.

**Cause.** The pages of abstracts were packed anew at each run, so one longer abstract rewrote all those after it. Nothing kept a part of the allowance for the rest.

**Fix.** A talk stays on its page while it fits, and otherwise it alone moves. The abstracts stop when 40% of the allowance is left, and the list of talks at 15%, each with a note. The decision is made before the first write, so no version is half published.

**What is left.** Each changed abstract still signs its whole page of up to 8 kB. So about a thousand changes of abstracts are published after a first 3 MB, and a programme that changes more keeps its last abstracts.
