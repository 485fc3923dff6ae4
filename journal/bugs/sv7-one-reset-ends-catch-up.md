# sv7. One reset of a connection ended a home server's catch-up

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `SiblingsTest.aResetEndsNoCatchUpButAServerThatStaysAwayDoes`
- **Cost:** a server whose sibling dies during its catch-up serves after a minute, and not at once

**How it showed.** A server that had been catching up for 12 s lost its stream for a second, and then served its old history with 200.

**Cause.** A sibling was forgotten with its stream, and 9.5 s had passed since the start.

**Fix.** A sibling that held more is remembered for a minute, or until what it had named has come.
