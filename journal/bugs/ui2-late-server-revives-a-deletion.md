# ui2. A server that was off during a ban of the last release revives a deletion that the ban had withdrawn

- **Status:** open
- **Found by:** an outside test of the fixes
- **Test:** `KeepTest.aBanFromBeforeTheUpgradeIsFinalAtAServerThatHadMissedIt`, expected to fail
- **Cost:** none

**How it showed.** At `06b0d33a`, Sam was banned while one gateway was off, and deleted the evidence in a cut-off hall, which did not count. After the upgrade that gateway was switched on, and the evidence was deleted everywhere.

**Cause.** A server takes for final the bans that it held at its upgrade, or that are older than its store. This one is neither.

**To try.** As for [ui1](ui1-new-store-restores-no-older-deletion.md). Nothing has been tried.
