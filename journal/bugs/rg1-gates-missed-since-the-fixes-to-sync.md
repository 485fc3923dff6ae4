# RG1. After the fixes to sync, seven of the lab's gates missed a limit

- **Status:** fixed
- **Found by:** the project's own tests
- **Test:** `StrangerTest`, `StrainedConnectionsTest`, `BasinTest`, `RushTest`, `OverloadedConnectionsTest`, `StrangersReceiptsTest`
- **Cost:** see each cause

**How it showed.** All but the last passed at `06b0d33a`. No limit, workload or seed has changed. For a while each case stood in a test of its own, as named here, which was expected to fail. All gate again.

| Test | Result | Limit |
| --- | --- | --- |
| `StrangerTest.soItDoesUnderSplicedFrames` | One phone's view differs at the end, and it says that it is catching up | Equal views |
| `StrainedConnectionsTest.soTheyDoOnEverySeed`, 1 of 16 seeds | One pocketed phone is still behind at the end | Ten minutes |
| `BasinTest.soTheyDoOnTheOthers`, 3 of 10 seeds | Rooms with 87 to 89% in time; a catch-up of 40.8 s | 90%; 30 s |
| `BasinTest.andOnTheLastOne`, 1 of 32 seeds | A p90 of 11.6 s | 10 s |
| `RushTest.theHallIsLevelWithin45Seconds` | 47.3 s | 45 s |
| `OverloadedConnectionsTest.soItDoesOnAGuestWifi` | 94.1 s | 90 s |
| `StrangersReceiptsTest.norDoesItOnConnections` | 40,853 bytes | 40,000 |

**Cause.** Under spliced frames, a phone gives a real event up after three tries, and starts no comparison for the last minute. Alerts of losses and flooded sweeps add to the idle traffic. [PL6](pl6-nothing-asks-again.md) has the causes of the first two rows, and [RG13](rg13-heavy-talk-jams-its-own-subscriptions.md), [RG14](rg14-gateway-sweeps-phones-that-are-behind.md) and [RG15](rg15-edge-of-a-room-misses-a-rush.md) those of others. The last row went with the fewer floods of [PL5](pl5-matching-phones-all-lack-the-same.md): eight seeds now take 27,000 to 31,000 bytes. Two more cases, of `ExtrasTest` and `FuzzTest`, gate again ([RG11](rg11-stretched-connection-in-a-pocket.md), [RG12](rg12-silent-hall-checks-every-badge.md)).
`RushTest` first failed with a change that touched nothing in `sync/`, and several of these came and went from one build to the next, since any change redraws a run. `BasinTest` still failed with alerts, floods and ferries all turned off.

**Why the fixes stay.** The bugs that they mend kept messages from members for good, which is worse.

**The fixes passed only together.** Either half alone missed in `BasinTest` and `ExtrasTest`. Their new draws showed three more bugs: [rs5](rs5-a-trickle-sets-a-whole-crowd-sweeping.md), [RG16](rg16-talk-stops-at-a-new-parent.md) and [RG17](rg17-one-hall-is-flooded-through-each-peer.md). `HostedTest.butNotBeyondTheBound` still depends on the draw: it failed in two of four variants of the election.

**A test that was replaced.** `HostedTest.butNotBeyondTheBound` needs a catch-up that never pauses for 152 s. After a redraw it paused for 10 s, so the host had refused for only 142 s of its 150. Each comer now brings 40 messages and not 20. The assertions and the bound are the same.

**What a second reading found to be weaker than at `06b0d33a`.**

- The fuzzer's seed 90 with own rooms gates no promise.
- `Promises.namesABan` accepts any listed ban, though `Restoring` checks the exact rule. `Tap` counts a loss alert as no question.
