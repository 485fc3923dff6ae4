# co7. `publicRooms` on a phone never waited for other nodes

- **Status:** fixed
- **Found by:** an outside test of partial phones, on real processes
- **Test:** `DirectoryWaitTest`
- **Cost:** a stock client waits for as long as the search takes, up to 15 s

**How it showed.** On a new phone in a busy venue, a stock client's search for a room gave nothing, at once.

**Cause.** The wait looked for a field in the answer, which had by then been turned into bytes.

**Fix.** It goes by the search's own progress.
