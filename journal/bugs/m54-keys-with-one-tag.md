# M54 (K10). One badge could make each forged event cost 500 signature checks

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `SharedTagTest`
- **Cost:** a new rule, so nodes must be upgraded together: a badge with five different keys under one device tag is overdrawn

**How it showed.** The documents admitted it for keys that share a tag, which take a search to find. It needed none: one key can be enrolled 490 times, each with another encryption key.
Each forged event in that device's name then had 490 enrolments read and 490 signatures checked, and each claim in its name drew 490 receipts. Any stranger could send those.

**Cause.** An event is tried against every enrolment of its device, and a link is charged for one check.

**Fix.** Each different key is tried once, and the enrolments of a user who has many are kept in memory. A fifth different key under one tag overdraws the badge, whose events are then not checked at all.
That depends only on the set of events, as any overdraft does, so all nodes come to agree. An honest badge with 160 devices has about one chance in 10²⁰ of it.
The test counts one check for the 490 enrolments, four for four keys, and none after the fifth.

More keys of an overdrawn badge are stored if retained events need them. Eight of those are tried at a time, chosen at random, and such an event is fetched until it is stored.

**Review.** The proof of such an overdraft is enrolments alone, which comparisons leave out. `SharedTagOverdraftTest` shares the five keys between two nodes in three ways, by radio and over the internet. Both nodes learn of the overdraft, and a restart keeps it.
Five keys were spread over two nodes, one of which then restarted. They, a third node and a newcomer all found the badge overdrawn (`FloodTest`). Only the badge's key signs an enrolment. A host could get five by five sign-ins, but the one device that it hosts can overdraw the badge anyway.
