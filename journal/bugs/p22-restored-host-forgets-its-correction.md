# P22. A host that was restored from a backup forgot that its clock was wrong

- **Status:** fixed
- **Found by:** the independent check of the promises
- **Test:** `RoamingOrderTest.aGatewayThatIsRestoredFromABackupKeepsItsCorrection`, `RecoveryTest.aRestoredHostThatIsAloneHasANewGuestWaitAsItsOwnUserDoes`
- **Cost:** one more note in the store; at a restored host that is alone, a new guest waits for the same minute as the others

**How it showed.** In the outside check, on seed 4203. A gateway whose clock was 445 s slow was replaced by `harbor restore`, and started alone. A guest whom the backup did not know signed in again, and her next three messages were ordered before her earlier ones.

**Cause.** The correction of the clock was kept only beside the keys, which a backup leaves out. And the minute for which a restored node waits for company did not apply to a new device.

**Fix.** The store has a copy of the correction (`TimeNote`). On a machine that has run on since the backup, it gives the time exactly. Otherwise the machine may be another, so a correction forward is used only if the wall clock is earlier than the backup. New guests wait like the others. The outside check does not replay a seed, so that run was not repeated.
