# N14. A backup of a sound, busy node could say that its database was damaged

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `SnapshotTest.aCopyThatTheWriterOvertakesIsNotTakenForDamage`
- **Cost:** a backup reads the log, of 16 MB or so, a second time

**How it showed.** A backup that was held up for a second failed with "has lost commits that were confirmed".

**Cause.** SQLite writes a fresh log over the old one. If the writer overtook the copier, the copy had old frames and then new commits under one header, which is what damage looks like.

**Fix.** `Snapshot` compares the copy with the log, and cuts it at the first byte that has changed. Frames that were committed before the copy began never change, so nothing confirmed is cut, and real damage is still reported. The reproduction made all of its 40 backups.

**Review.** The test fails without the fix. Ten backups of a busy gateway were stopped and resumed at random, every few tens of milliseconds, and all were sound.
