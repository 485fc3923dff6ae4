# N10. One gateway's failing line took the home server out of its balancer

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `HealthTest.aHomeServerThatIsStillCatchingUpAfterAMinuteIsReadyForItsBalancer`
- **Cost:** on the home server, an alarm for catching up must now use the status page or the metrics, and not `/health/ready`

**How it showed.** A gateway's line failed while it handed over its backlog. The home server went on confirming messages, but `/health/ready` said 503 for 120 s, as the standby does too.

**Cause.** `Health.ready` failed whenever the node knew of a gap.

**Fix.** The home server is unready for catching up only while it still doubts its store after a start, and for a minute at most. Gateways, which have no balancer, are as before. In the reproduction it was ready within 1 s.

**Review.** The test fails without the fix, and the reproduction passed again. No other attack was run.
