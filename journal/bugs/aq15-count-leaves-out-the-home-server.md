# aq15. The count of an alarm left out a home server that had not had it

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `ReachTest`
- **Cost:** none

**How it showed.** With the home server stopped, an announcement had a plain count, and no row for that server.

**Cause.** Only gateways were listed as silent. A home server had a row only once it answered.

**Fix.** Every server that the node knows of is listed.

**What failed, and what is left.** The summary still calls each a gateway. A home server whose enrolment has never reached the gateway cannot be named.
