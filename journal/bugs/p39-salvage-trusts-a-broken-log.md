# P39. After one bad sector in the log, a salvaged message was still said to have left

- **Status:** fixed
- **Found by:** a tester of the fixes
- **Test:** `SalvageTest.norIfASectorOfTheLogIsLost`
- **Cost:** as for [P36](p36-salvaged-message-is-said-to-have-left.md), also where the log is broken

**How it showed.** With real processes. The sector with the head of the frame that held a message's record was zeroed. After the salvage, a lone gateway told the browser that the message had left.

**Cause.** The previous version of that page passed for its last, and was whole, so no record seemed to be missing.

**Fix.** If a confirmed commit has a broken frame, the salvage takes it that records may be missing.
