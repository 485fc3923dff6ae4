# Y74. A phone left its feeder in the middle of a slow backlog, and caught up a minute later

- **Status:** fixed
- **Found by:** the project's own tests, run by a developer
- **Test:** `BasinTest.aRushThatFillsTheChannelForAMinuteLetsOtherRoomsPass`, on two seeds
- **Cost:** after a backlog, talk takes the long way round for up to 20 s more

**How it showed.** That test still passed on its own seed, but three of six seeds missed its 100 s, by up to 38 s. Before the fix to [Y52](y52-detours-outlast-heavy-talk.md) all six took 71 to 88 s.

**Cause.** That fix ends the state of heavy talk a minute after a node's backlog, which it noticed only when catch-up came quickly. On a full channel it comes as a trickle. So a phone at the edge left its feeder, whose queue for it went too, and had to find the rest by comparing.

**Fix.** Any catch-up from the feeder in the last 20 s counts as a backlog. The six seeds then took 66 to 89 s. Other seeds still miss for [another reason](y75-free-air-of-one-peer-hides-a-queue.md).

**Review.** Without the fix, seed 1 takes 142 s. For other seeds, see [Y75](y75-free-air-of-one-peer-hides-a-queue.md).
