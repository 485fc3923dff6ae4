# N22. A recovering node that had spoken again refused its user once more after a freeze

- **Status:** fixed
- **Test:** `RecoveryTest.aWipedPhoneThatHasSpokenAgainIsNotRefusedAfterAFreeze`
- **Cost:** none measured

**How it showed.** In the outside check, on seed 4101. A gateway was restored from a backup, took its user's posts, and was paused for 203 s. On waking it refused them as "catching up" for 2.4 s. The post that was put off 242 s after a wipe on seed 306 may have been the same.

**Cause.** After a freeze a recovering node doubts again that it holds its own latest events. That wait prevents a fork, but it was applied to rooms in which the node had already continued its chain.

**Fix.** In a room where it has signed since its start, a node waits only for own events that it knows to be missing. A first post in another room, or a guest's post at a recovering host, can still wait, within [the bound](bug-k6-refusals-without-end.md). The outside check does not replay a seed, so that run was not repeated.
