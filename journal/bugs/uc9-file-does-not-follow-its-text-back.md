# uc9. A text came back after its erasure, and its file did not

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `FileErasureTest.aFileFollowsItsTextBack`
- **Cost:** none

**How it showed.** The home server erased what a thief had deleted, and the thief was then revoked. The text came back from a gateway, and the file only six hours later.

**Cause.** A stub that gets its text back is not placed again, and nobody was told of it.

**Fix.** The history tells of each stub that is filled in, and custody of its file begins anew.

**Tried.** Listening for stored events did nothing, since such a text counts as already held.
