# FI4 and FI5. A dead connection stopped a push service, and a throttled push was dropped

- **Status:** fixed
- **Found by:** an outside test of clients and push
- **Test:** `NotifierTest.aThrottledPushIsTriedAgainInItsLatestWords`. The dead HTTP/2 connection was checked only with the outside test, which needs a firewall
- **Cost:** none

**How it showed.** After a firewall had dropped an idle connection, nothing was pushed for 962 s, and nothing was logged. Edge's 406 dropped a push, and `Retry-After` was ignored.

**Cause.** Java 17's client keeps an HTTP/2 connection for ever, and a request's time-out ends only its stream.

**Fix.** A silence of 15 s, in the body too, discards that service's client. 406 and 408 are tried again, no sooner than `Retry-After` says. Each kind of failure is logged with its service, once a minute at most.
A token is still signed for each push. Apple asks for fewer, and whether it enforces that is not known.
