# tc7. A revocation by a level server silently withdrew talk and bans that the server held

- **Status:** partly fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `VenueCommandTest.aRevocationThatCannotListAllItsRoomsNeedsForceAndKeepsBansFirst`; expected to fail: `andWithdrawsNothingThatTheHistoryHolds`
- **Cost:** such a revocation needs `--force`
- **Known issue:** a revocation keeps at most 512 chains, which is one device in 256 rooms. `venue revoke` refuses beyond that without `--force`, and a desk withdraws the oldest without saying so.

**How it showed.** An organiser had greeted in 300 rooms. Her revocation kept 256 messages, and undid her ban.

**Cause.** A cut has 512 tips, each device takes two in each room, and the oldest were dropped without a word.

**Fix.** The command refuses, and says how many rooms would lose something. With `--force`, and at a desk, up to half of the tips go first to what the subject did to others. The revocation of one device no longer spends tips on the others.

**Considered.** Several revocations with one clock could count as parts of one cut. But each revocation so far only takes away, and a node that had one part would undo bans and erase texts until the others came.
