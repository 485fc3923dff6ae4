# RG12. In a silent hall every phone challenged all its peers at once, every three minutes

- **Status:** fixed
- **Found by:** the project's own tests ([RG1](rg1-gates-missed-since-the-fixes-to-sync.md))
- **Test:** `FuzzTest.randomVenuesKeepEveryPromise`, seed 62
- **Cost:** a phone with 20 peers asks each every ten minutes. If a stranger takes over one address among so many, it is found that much later. The first failure still has all the others asked at once

**How it showed.** 896 B/s of idle traffic, for a limit of 880.

**Cause.** On a link that loses frames a peer's proof lapses. 21 nodes each asked 20 peers in the same half minute, at 1,700 B/s. Loss alerts, which had been suspected, had no part in it.

**Fix.** Peers that have passed are asked again in turn, 30 s apart (`BadgeCheck`). That seed then took 541 B/s.
