# N30. A lost beacon began a wiped moderator's minute of waiting anew

- **Status:** fixed
- **Found by:** the project's own tests, run by a developer
- **Test:** `RecoveryTest.aNeighbourThatSeemsGoneForAMomentDoesNotRenewTheWait`, `RecoveryTest.laterCatchUpRenewsTheWaitForAnEventOnlyIfItsHolderIsStillThere`
- **Cost:** none measured

**How it showed.** The second test began to fail when a node asked the time more often, which changed the frames that are lost. A wiped moderator had waited her minute for an event whose only holder was gone, and her ban was refused all the same.

**Cause.** Time without company is no stall, so being alone began the minute anew. But a quiet neighbour seemed gone for two seconds after a lost beacon. On a lossy link that could happen every minute, without end.

**Fix.** Only a silence that goes on for ten seconds more begins the wait anew.

**Review.** The test that first showed the bug had come to pass without the fix, since other frames are now lost. `aNeighbourThatSeemsGoneForAMomentDoesNotRenewTheWait` makes the silence itself, and fails without it.
