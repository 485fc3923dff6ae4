# N73. A backup that filled the disk left its draft there for good

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `DataFolderTest.aWriteThatFailsLeavesNoDraftBehind`
- **Cost:** none

**How it showed.** A backup that ran out of room left a `.zip.new` file, which held the last of the room. Each hour's has a new name, and the timer deletes only `.zip` files.

**Cause.** `PrivateFiles.write` removed a draft only at the next write of the same name.

**Fix.** A write that fails removes its draft.
