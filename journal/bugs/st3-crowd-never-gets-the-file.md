# st3. When 100 people tapped the slides, nobody got them

- **Status:** fixed
- **Found by:** an outside test with crowds and bad input
- **Test:** `FileServingIT.fourHundredReadersOfOneLargeFileAllGetItFromASmallHeap`
- **Cost:** none measured

**How it showed.** After 100 s over 1,200 downloads had been cut off, and none had ended.

**Cause.** Each counted with its whole size against the server's buffers, and one more cut off the oldest.

**Fix.** Each now holds one slice, as in [st1](st1-downloads-kill-the-server.md).
