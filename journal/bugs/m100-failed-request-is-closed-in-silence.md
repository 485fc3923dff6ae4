# M100. A request that failed could be closed with no answer and nothing in the log

- **Status:** fixed
- **Found by:** a tester of the core
- **Test:** `ConnectionTest`; no test forces the race
- **Cost:** none measured

**How it showed.** Twice in about 40 runs of the audit, once with seed 4601, a gateway closed the connection of a join with no answer, and logged nothing.
**That case is not explained.** It has not been reproduced. What is fixed here are the ways to such a silent close that were found by reading `Connection`.

**Cause.** A failure while a response was built, an `Error` that a handler threw, and a request that came before the last was answered each closed the connection without a word.
Also, a response was sent by a second stage of a future. In a narrow race the thread that had completed the answer could run that stage, off the event loop. The note that the response was written could then come after the client's next request, which would be taken for pipelining.

**Fix.** The first two get a 500, and the connection goes on. A pipelined request still closes it, since the one before has no answer yet. All three are logged, and so is any other failure on the connection that is not one of input, output or decoding.
The log has the failure's class and 20 frames of its stack, but not its message, which could quote a request. Each reason and class is logged once a minute at most (`FailureLog`). A response is now built and sent in one task on the event loop.

**Every deliberate close is counted.** A connection is still closed without a line in the log where that is meant: when it is idle or too slow, when the server needs its place or its memory, and when a home server has lost its turn.
A line for each would let a stranger fill the log, so each is counted by its `CloseReason`, in `harbor_client_connections_closed_total`. The count is taken when the connection ends, so none is counted twice.
If the unanswered join comes again, those counters will say whether the node meant it. `idle` is the likeliest: a request can cross the close of a connection that was kept alive.

**It came again, and was no fault of the server's.** [A warning of the JVM had got into a room's id](../one-audit.md#the-audit-of-the-newer-features), when two audits started together. That may explain the first two cases too.
