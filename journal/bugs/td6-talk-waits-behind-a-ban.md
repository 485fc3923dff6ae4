# TD6. A moderator's own talk waits behind her ban

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `CutGuardTest.aModeratorsTalkPassesHerWaitingActUnlessThatIsToShutReadersOut`
- **Cost:** her message can come before the ban that she asked for first

**How it showed.** Her next message waited for about 8 s while the guard sought its proof. The fuzzer's seed 5054 breaks the rule of an answer within 5 s in a like way.

**Cause.** A device's requests are answered in order, and [the guard](../../docs/cuts.md) now holds one.

**Fix.** Posts and deletions pass a waiting act. They still follow it where it may shut a reader out: in the room that it closes, or in one that is not public and that it concerns.

The ban itself can still take over 5 s, so seed 5054 still fails.
