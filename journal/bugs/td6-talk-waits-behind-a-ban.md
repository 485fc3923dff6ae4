# TD6. A moderator's own talk waits behind her ban

- **Status:** open
- **Found by:** an outside test of the fixes
- **Test:** none yet
- **Cost:** none

**How it showed.** Her next message waited for about 8 s while the guard sought its proof. The fuzzer's seed 5054 breaks the rule of an answer within 5 s in a like way.

**Cause.** A device's requests are answered in order, and [the guard](../../docs/cuts.md) now holds one.

**To try.** Refuse the act at once while its proof is sought, or let talk in other rooms pass it.
