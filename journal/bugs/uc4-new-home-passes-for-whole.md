# uc4. A home server that had lost its whole folder gave its empty history as whole

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `CutGuardTest.norOneThatHasLostItsKeyTooAndSoSeemsNew`
- **Cost:** at their first start, several home servers are not ready until each has met another server

**How it showed.** One of two was started again from its set-up folder, and reached nobody. It was ready, said that it was level, and showed none of 20 messages.

**Cause.** With its key gone it took itself for new, and knew of no loss.

**Fix.** Until it has been level with another server, a new one of several marks its answers, fails `/health/ready`, and signs no closing and no act on the whole venue.

It does not answer 503, as one that knows of its loss does. A first start looks just the same, and a venue must be able to begin with the one server that is up.
