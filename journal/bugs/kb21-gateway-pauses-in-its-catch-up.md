# KB21. A gateway stored nothing for half a minute, while it lacked events

- **Status:** partly fixed
- **Found by:** a run on rented machines
- **Test:** `DroppedOrderTest`
- **Cost:** a request is repeated on a stream that has brought no catch-up for about 7 s

**How it showed.** After 60,000 sign-ins, 30 of 38 gateways stored nothing for 10 to 42 s. The one that was looked at was idle.

**A cause that fits.** A server that is short of memory drops half of what is on order, and expects to be asked again (`QueueLimit`). But a request on a stream was never repeated. The gateway waited for 25 s, gave everything up, and began anew at the next digest.

**Fix.** If a stream is alive and has brought no catch-up for 3 s and six round trips, what is owed is asked for again.

**Not known.** The run was not repeated, so it may have had another cause too.
