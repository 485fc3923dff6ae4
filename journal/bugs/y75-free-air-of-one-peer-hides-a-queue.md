# Y75. A phone with peers in two places overran the channel in the fuller one

- **Status:** partly fixed
- **Found by:** the project's own tests, run by a developer
- **Test:** `BasinTest.aRushThatFillsTheChannelForAMinuteLetsOtherRoomsPass`, `soItDoesWhateverTheSeed`
- **Cost:** while liars feign a queue, a node that was sending little speeds up only slowly
- **Known issue:** During a rush that fills a hall's Bluetooth connections, a tenth of the other rooms' messages wait 7 to 9 s, and in a rare run just over 10 s. Nothing is lost.

**How it showed.** That test failed at 101 s after changes that had nothing to do with it. One phone, which had peers in the hall and in an empty foyer, had raised its rate sixfold while all the others were cutting theirs. The queue overflowed, and the channel was then half empty for 40 s.

**Cause.** The fix for [false time stamps](k10-false-time-stamps.md) lets one peer's prompt pongs overrule the queue that the others show. That peer may be honest and in other air. Without that check, twelve seeds took 78 s on average; with it, 88 s.

**Fix.** While it overrules the majority, a node soon regains the rate that it had before the dispute, but goes beyond it only slowly. The twelve seeds take 84 s on average, and two miss instead of three. Before that check and [Y52](y52-detours-outlast-heavy-talk.md), they took 83 s and one missed. So few seeds do not show that the average has improved.

What remains is older: a radio has one rate, set by the median of its last three peers, and two of those may be in the foyer. A faster recovery after an overflow was tried in two forms, and gained nothing.

**Review.** Without the fix, seed 6 takes 110 s. The rush is still slower than at b74c21f4, where 70 seeds took 82 s on average, 8 missed, and the worst took 118 s. At a24cbbd7, 60 seeds take 89 s, 14 miss, and the worst takes 141 s. At 7db9d505, seed 10 took 218 s, with most of one hall late. That was not traced.

**Since [Y93](y93-summit-on-connections-ends-unfinished.md).** Rates now recover sooner after an overflow. Seeds 1 to 64 take 79 s on average, and one is over 100 s. Five others miss the test's second limit, that nine in ten of the other rooms' messages come within 10 s.
The first of those, seed 20, missed it before too. There the phone in the foyer still sent 30,000 bytes a second into a channel of 21,000, while its median showed no queue.
Holding the backlog for each peer whose own frames show a queue to 500 bytes a second was tried. That seed still missed, and as many of 36 seeds failed as without it, or more.

**Since [one queue](../one-queue.md).** A peer in free air is exempt from the rate, and no longer sets it. Catch-up takes about 30 s.
