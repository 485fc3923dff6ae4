# uc3. After the end, a home server whose sibling was off told nobody

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `CutGuardTest.butAfterTheEndAHomeServerTellsItsClientsThoughItIsAlone`
- **Cost:** none

**How it showed.** It answered every call with 503, so browsers never learnt of the end.

**Cause.** [W18](w18-empty-home-serves-alone.md)'s fix took the emptied store for a lost one.

**Fix.** A node that holds the end has lost nothing.
