# N5. One failed first start left a lone gateway catching up for ever

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `DataFolderTest.aNewKeyHasNotRunUntilANodeSaysSoHoweverOftenItsFolderIsOpened`, `BoundedWaitTest.aWipedNodeThatNobodyEverJoinsBansAfterAMinute`
- **Cost:** none measured

**How it showed.** A gateway's first start failed because its port was taken. From then on it refused every ban, and after a restart every guest's message, for as long as it was alone.

**Cause.** The key's file was taken for proof of an earlier run, so the empty store counted as a lost one. The wait after a loss [had no end](k6-refusals-without-end.md).

**Fix.** A new key comes with the file `keys/unused`, which is removed just before the node can first sign. Folders without it, such as older ones and restored ones, count as having run. The reproduction's ban and message were both accepted.

**Review.** The test of the folder fails without the fix. After two failed first starts, a real gateway that was alone stopped saying that it was catching up.
