# P20. A page could take 6.5 s to leave a dead host, and 6 s is promised

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `roaming.test.ts`: "a gateway that loses power … is left within 6 s"
- **Cost:** a visible page probes its host every 2 s, and not every 3 s

**How it showed.** The test allowed 8 s. With a host that lost power just after a probe, the move took 6,450 ms of virtual time.

**Cause.** The sum of 3 s to the next probe, 3 s of patience, and the half second by which the host in use is asked first.

**Fix.** The probe comes every 2 s, which leaves half a second for signing in. The patience stays, for slow links. The test now allows 6 s.

**Review.** The sum left out the time that the page spends asking other hosts, which is mended ([W64](w64-probe-waits-for-other-hosts.md)).
