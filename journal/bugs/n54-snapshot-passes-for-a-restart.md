# N54. A data folder that was put back without being copied passed for a plain restart

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `RecoveryTest.aBanFromASnapshotThatWasRolledBackKeepsWhatSheHadSeen`
- **Cost:** after any restart, as after a reboot, a ban, kick or demotion is refused while events from before the start keep coming, for 150 s at most

**How it showed.** A folder was set aside, another took its place and gained events, and the first was moved back. Its store was taken for current, so a ban did not wait, and withdrew talk that its moderator had seen. A snapshot that is rolled back did the same.

**Cause.** [The test of a store's age](k9-fuzzer-extras.md) goes by a count, an inode and a time that all lie in the folder, and a rename or a snapshot changes none of them. The bug came with that test, and was never released.

**Fix.** No store is taken for current. The marks can still show that one is old, which lengthens the wait.

A copy of the count outside the folder was considered, and is no proof. A snapshot of a container takes `/tmp` back too, systemd gives the node a new `/tmp` at each start, `/run` is not an ordinary user's to write, and an Android app has no such place.
So the test that a ban passes within 15 s of a plain restart is gone: that node and the one in the test above have the same disk and hear the same frames. The bound of 150 s is now tested after a restart as well as after a reboot.

**Review.** Its test fails if a store on a machine that ran on is taken for current again. From the code, a snapshot whose node meets nobody in its first 14 s still bans at once, as [the guarantees](../../docs/guarantees.md) say. No new run was made.
