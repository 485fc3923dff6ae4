# ot16. An earlier backup blocks again someone who was unblocked

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `OwnRecordTest.anEarlierBackupBlocksNobodyWhomSheHadUnblockedBeforeTheUpgrade`
- **Cost:** none

**How it showed.** She blocked him, a backup was made, and she unblocked him. After the upgrade, restoring that backup blocked him again.

**Cause.** A stock client's whole list became choices only for those on it, so an empty one left nothing to lose against.

**Fix.** The upgrade keeps that list's time, and a restore leaves out a whole list that is older.

**What was rejected.** Comparing with the time of the present ignore list. Any new block moves that, so a restore after a lost store would have dropped all her earlier blocks. For the same reason a record that `7b257e14` has already rewritten has no such time, and there the block still comes back.
