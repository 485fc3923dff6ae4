# K12. The model's promise that an accepted act is a member's had been widened to pass a story

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `Promises.isByAMember` in `ConvergenceTest`
- **Cost:** none measured

This is the part of K12 that commit 6688e1d made. The check of replies is in [K2](k2-r8-reply-before-its-target.md).

**How it showed.** A power event may outlast its sender's join, or a junior could undo a senior's acts. The promise therefore asks that the join be good in a smaller history: what the event needs, and the acts that outrank it.
It let an event off altogether if that history held a cut against the sender, and some act that was needed but not cited. A story broke it, and the excuse was widened to cuts against any inviter.

**Cause.** The smaller history must hold all that is needed, such as a cut's tips, or nothing in it is placed. So it could hold a junior's kick that rightly comes after the event. The engine was right, and the excuse was too blunt, both before and after.

**Fix.** The excuse is gone. The join must be good in the smaller history, either as it is or with the uncited acts placed but without effect.

With "a power event's join is not judged" planted in the reference, the promise caught these of the same 5,000 stories:

| Promise | Stories caught |
| --- | --- |
| Before 6688e1d | 37 |
| At 6803a93 | 40 |
| Now | 63, among them all of the 37 |
