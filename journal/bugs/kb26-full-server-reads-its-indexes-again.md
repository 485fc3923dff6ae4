# KB26. On a full disk, each refused write made a server read its indexes again

- **Status:** partly fixed
- **Found by:** the project's own review, and its benchmarks
- **Test:** `RefusalsWhenFullTest`
- **Cost:** while it rests, a full node also refuses a small write that might have fitted
- **Known issue:** At 1,000 messages a second, a server that has just restarted asks for a few sends in a hundred to be repeated.

**How it showed.** By [estimate](../indexes-in-memory.md), each refused write held a server with two million events for 2 s. In the test, 100 writes made 100 rollbacks.

**Cause.** A full node still tries each client's write, since a small one may fit. A failed group is undone by loading its tables, and making the history anew.

**Fix.** After a failed group, the node refuses writes untried for 20 times as long as that failure took (`DiskProbe`). A small store thus behaves as before. The probe goes on each second, and its success ends the rest.

**The refusals after a restart** were not measured again. By reading they are `LoadShedder`'s, which answers 503 with a time to retry once the node's thread is over 400 ms behind. Nothing is confirmed or lost. Only a quicker start could end them, or a queue without a bound.
