# xh1. A second writer of a split gave a copy of a badge the key

- **Status:** fixed
- **Found by:** a review of the fix of [xf1](xf1-a-second-join-opens-what-she-has-read.md)
- **Test:** `OwedKeysTest.norDoesASecondWriterUnderAnEpochThatOverlookedHer`
- **Cost:** that of xf1, now also for someone whom an epoch overlooked

**How it showed.** Cleo was invited beyond a split, while Ben and Dan wrote under an epoch that overlooked her. She joined, and Ben granted it to her. A copy of her badge repeated the join, Dan came back, and the copy read both their messages.

**Cause.** A writer repeats another's grant only to the devices that this named. The exception was meant for an invitee who has not joined, but one basis, `UNLISTED`, stood both for her and for an overlooked member.

**Fix.** They are two, `INVITED` and `OVERLOOKED`, and only the first is exempt.

**What is left.** A writer who hears of both joins before any grant gives the key to both devices. Nothing tells him which is hers.
