# N22 (P23). A recovering node refused someone who had already spoken again, after a freeze or a restart

- **Status:** fixed
- **Found by:** the independent check of the promises
- **Test:** `RecoveryTest.aWipedPhoneThatHasSpokenAgainIsNotRefusedAfterAFreeze`, `norAfterARestart`, `theGuestOfAWipedHostWhoHasSpokenIsNotRefusedAfterAFreeze`
- **Cost:** one more note in the store while a node recovers

**How it showed.** In the outside check. On seed 4101 a gateway was restored from a backup, took its user's posts, and was paused for 203 s. On waking it refused them as "catching up" for 2.4 s. On seeds 4203 and 4204 a power cut did the same, about 200 s after the disk was lost. A host's guests were refused after a freeze too.

**Cause.** After a freeze or a start, a recovering node doubts again that it holds its own latest events. That wait prevents a fork, but it was applied to rooms in which the node had already continued its chain.

**Fix.** In a room where it has signed during this recovery, a node waits only for own events that it knows to be missing. It notes those rooms in its store. A guest who has spoken in a room since the host was level with a neighbour waits there no more in that run. A first post in another room can still wait, within [the bound](k6-refusals-without-end.md), since that one can fork. The outside check does not replay a seed, so those runs were not repeated.
