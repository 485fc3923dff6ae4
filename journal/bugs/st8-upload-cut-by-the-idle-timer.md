# st8. An upload got only what was left of its connection's idle minute

- **Status:** fixed
- **Found by:** an outside test with crowds and bad input
- **Test:** `ConnectionTest.anUploadHasAsLongAsItKeepsComingButNotIfItTrickles`
- **Cost:** an upload at 4 kbit/s can hold its connection until the server needs that

**How it showed.** An upload of 16 s was cut off after 10 s, with no answer.

**Cause.** Only bytes that went out moved the deadline.

**Fix.** An upload's head moves it, and so does each 32 KiB of its body.
