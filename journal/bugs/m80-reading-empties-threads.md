# M80. One late message emptied every thread in matrix-js-sdk, and a restart made it throw

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `StockSyncTest.aReadingsTokensCanBeConvertedForThreads`
- **Cost:** a forward reading from a token takes one more request, for an empty last page; a backward page from an expired sync token starts at the room's end, where it was refused

**How it showed.** After a reading, a thread of four messages showed one, and could not be scrolled back. After a restart of the node, the SDK had an unhandled rejection, which ends a Node.js program.

**Cause.** At each reading the SDK converts two tokens for every thread. It reads one event forward from `prev_batch`, and takes a page with no `end` to mean that the thread has no earlier events. It also reads back from its old sync token, and does not catch the refusal of one that has expired.

**Fix.** The last page of a forward reading has an `end`. That token begins with `e`, so that the empty page after it has none and a client's loop ends. An expired token stands for the room's end where the client wants what came before it, which leaves nothing out. `FilterTest` had asserted that refusal, and now asserts it for the other direction. The tester's script passes in both forms.
