# wc1. Erasing a stolen replacement erased its victim

- **Status:** fixed
- **Found by:** an outside test of the operator's tools, from reading
- **Test:** `TwoDesksTest.norFromOneThatKeptNothingOrCameFromAStolenDesk`
- **Cost:** if such a badge was its holder's after all, her older one must be erased too

**How it showed.** An impostor's replacement was revoked with `--keep-nothing`, or its desk was recalled. Erasing it also erased the older badge, which still worked.

**Cause.** `Thefts` leaves out those two revocations, so that bans are still handed on. An erasure went by the same list.

**Fix.** An erasure goes by every revocation of a whole badge as stolen.

**Its limit.** `venue revoke --erase` reads thefts from the named history, so that node must have imported the revocation.
