# K9. The fuzzer's extras were in no test, and four known seeds failed with them

- **Status:** partly fixed
- **Test:** `ExtrasTest`; expected to fail: `RecoveryTest.aModeratorWhoOnlyRestartedBansWithinFifteenSecondsThoughFarBehind`
- **Cost:** none measured
- **Known issue:** After a restart, a moderator's ban or change of levels is refused as "catching up" for as long as older events keep arriving, and goes through when tried again after that; and on a slow, lossy channel that many pocketed phones share, a very large backlog can take 40 minutes to reach everyone.

**How it showed.** Four seeds of `lab fuzz` broke a promise, with extras that no test drew.

| Seed and extras | Then | Now |
| --- | --- | --- |
| 923820, `connections,walkers,pockets` | Too much traffic when idle | Passes. It was not traced, so that may be chance |
| 923929, the same and `filtered_wifi` | A promotion had no answer for 15 s | The same |
| 104, `overload` | A demotion had none, and two messages waited behind it | The same |
| 62, all | Messages undelivered ten minutes after healing | The same. Lengthened, it loses nothing, and agrees after 38 minutes |

**Cause.** In 923929 and 104 the node has just restarted, and is wiped or destroyed 16 s after the request. By reading, `Readiness` holds the request because events from before the start keep coming. The node cannot tell a restart from an old disk, after which a cut would withdraw what its user had seen.
In 62, 258 kB of text must reach 41 phones on a channel of 128 kbit/s with 27% loss, and each pocketed phone needs its own copy. Twenty copies would fill that channel for about the ten minutes that the fuzzer allows. Where the rest of the time goes was not traced.

**Fix.** `ExtrasTest` now simulates a few seeds of each extra alone, of all together, and of the new `lab fuzz --endless`. That generator fails 4 of its first 30 seeds on the code before these fixes, and none with them.
Of seeds 31 to 150, only 106 fails. Its members show all their messages in time, but three minutes after the talk has ended, the phones still lack events of rooms that they have not joined, which the audit counts.

Left to try: a change of levels that demotes nobody carries no cut, and need not wait. For seed 62, count how many copies each pocketed phone is sent.
