# ph4. A phone called a file deleted whose message stood

- **Status:** fixed
- **Found by:** an outside test of the fix of [uc1b](uc1b-node-without-a-tombstone.md), on real processes
- **Test:** `FileErasureTest.aFileThatWasForwardedBeforeARestartIsNeverCalledDeleted` and the one after it
- **Cost:** just after a start, the reader of a deleted file waits for the pass through the history before she is refused

**How it showed.** A file was forwarded, and its first message deleted. A phone that had restarted in between answered 404 for the second message's file.

**Cause.** Which messages name a blob is known only after a pass through the history, which a phone with no files puts off. "All that name it are removed" was concluded from the one message that it had seen since.

**Fix.** One standing message proves that a file is in use. That none stands takes the whole history, on any node. Until then the file is *in doubt*: it is not served, not sought, and no server signs that it is removed. On real processes the first request now gets the file.

**Not chosen.** To call it unknown meanwhile would have served a deleted file for as long as a large server reads.
