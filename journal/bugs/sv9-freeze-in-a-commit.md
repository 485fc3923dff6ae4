# sv9. A freeze during a commit went unnoticed

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `SiblingsTest.oneThatWakesFromAFreezeCatchesUpAgainFromItsMark`, `whatLayInTheSocketOverAFreezeProvesNothing`
- **Cost:** a turn that takes over 5 s counts as a freeze

**How it showed.** A busy home server was frozen for 8 s, and then gave its old history for 3 s.

**Cause.** The clock was compared only at the start of a turn.

**Fix.** `Siblings` compares the clock with its own last turn whenever it is asked, so even a client's thread that wakes first sees the freeze. The node also compares it at the end of a turn. A page that was asked for before the freeze, and lay in the socket, no longer proves the server level.
