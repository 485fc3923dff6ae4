# sv13. The event's end deletes nothing on a tight or full disk

- **Status:** open
- **Found by:** an outside test of the servers
- **Test:** `ErasureWhenFullTest.theHistoryGoesAtTheEnd`, expected to fail
- **Cost:** none

**How it showed.** With 2 MB free a gateway exited after each start, and with none it went on serving its history.

**Cause.** The wipe is one transaction whose log is as large as the history. A full node also drops the end with all that arrives.

**Fix.** None has been tried. The end should be noted in room that is kept for it, and the store's files deleted.
