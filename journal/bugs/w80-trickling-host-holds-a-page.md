# W80. A host that trickled its answers kept a page from every other host

- **Status:** fixed
- **Found by:** a tester, by reading the code
- **Test:** in `roaming.test.ts`, "a host that trickles its answer to a sign-in keeps the page from no other", "a host that trickles its fitness does not keep the page at an unfit one" and "a gateway that loses power 4 s into a large answer is left within 6 s"
- **Cost:** while probes wait behind a large answer, a page sends one every 3 s, where it sent one every 5 s

**How it showed.** A host that sent a byte a second held a page's sign-in, or its search for a fitter host, for as long as it liked. And a gateway that lost power during a large answer was left after 7 s, where 6 are promised.

**Cause.** Since [W72](w72-large-sync-never-ends-on-a-thin-line.md), every request gave up only on silence. After a probe that a large answer had excused, the page paused as if the probe had been answered.

**Fix.** Probes, questions of fitness and the requests that join a host have short answers, and again have a deadline for the whole. An excused probe is repeated at once.
