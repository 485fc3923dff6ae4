# Switching sync's mechanisms off

**The problem.** `sync/` had 39,701 lines, for an aim of under 36,000. Many of its rules were added for one scenario or one seed, and later changes may have made them needless.

**The result is about 740 lines from the parts below, which is far short.** Little of sync is dead. The tests of sync, the node's stories and the lab's fuzzer, attacks and halls together ran all but 189 of 16,968 lines. A search for repeated runs of five lines found none worth merging.

## The method

[A patch](switching-off.patch), against `0cb7509b`, gives about 90 rules a switch, such as `-Dx=hurry,novelty`. Each was first switched off alone under sync's own tests. Then 60 were switched off together, under 31 scenarios, the fuzzer's 250 seeds and kept files, the attacks and most of the lab's tests, and each failure was bisected.
All of it is simulated, and a scenario ran on one seed. **No summit and no `congress` was run,** so rules that were made for those stay.

## Deleted

| What | Lines | Why it could go |
| --- | --- | --- |
| A reader and a writer for each item, and the envelopes that let earlier programs skip items | 276 | One layout serves both directions. A query, a reply and a request are two or three bytes shorter |
| The mesh's forwarding methods, six tests for a gateway's role, and defaults that only tests used | 161 | Three scenarios gave the same records, bit for bit |
| A third class of urgency for what talk needs (`hurry`, `hurryneeds`) | | The pull brings the newest page first. `CatchUpTest`, `KeepTest` and `HeldUpTalkTest` hold |
| A crowd's guards for enrolments, creations and mixes (`announceroom`, `whoisparcel`, `orphanturns`, `orphansupplier`, `crowdedmore`) | | The roster has replaced them. With them off, `keynote` takes 1.95 times the air and `keynote-narrow` 2.14. `keynote-hall` held twice after the deletion |
| Naming recent events to a new child of an author's tree, and telling an asker the tree (`adopted`, `telltrees`) | | `crowd-links` has a p90 of 5.4 s with them off, and `LinksTest` holds |
| A least round trip for each neighbour (`minrt`) | | The fuzzer's file that it was made for holds |
| `newsigner`, `straggler`, `servedanother`, `newhub` | | No scenario needs them. Three unit tests or assertions that only pinned these and the rules above went with them |

The rows without a figure come to about 300 lines. They were measured together, and not each by itself.

## What failed

| Tried | What happened |
| --- | --- |
| **A fixed rule in place of `NoveltyRate`** | Every test passed. But no test had many online phones on one Wi-Fi. With 100 of them the streams carried 263 kB/s, where they had carried 84. It is back, with `OnlineOnOneWifiTest` |
| [One shared tree](switching-off-one-tree.patch) in place of the authors' trees, which would save about 650 lines | The p90 of `crowd-links` rose from 5.4 to 9.3 s, and that of `forty` from 1.1 to 2.2. Ten of `LinksTest`'s twelve cases failed |
| No `DeferredReceipts` | A hall's catch-up took over 12 s on 5 of 27 seeds, where it had on 1. The worst took 14.7 s, for a limit of 13 |
| No limit on a crowd's requests (`crowdedwants`) | The doors of `HallsTest` took 10.06 s, for 10. Their mean over twelve seeds stayed at 9.1 s, so this is most likely the draw |
| 37 or 54 switches at once | `small-rooms` had a p90 of 27 and 46 s, where it had 4.1. Four groups of the 13 suspects each held, at 3.6 to 5.3 s. So some rules stand in for each other, or this is the scenario's one bad seed in four. `keynote-hall` took 3.62 times the air with 54 off, and `BusyVenueTest` 32.8 s for 30 with 37 |

So a passing suite does not show that a rule is needless. Ask what it was for, and whether any test has that case.

## Needed

| Switch | The test that fails without it |
| --- | --- |
| `delegate` (`CatchUpDelegation`) | `HallsTest`: 15.3 s, for 13 |
| `inflight` | `LevelUnderTalkTest` |
| `slowanswers` | `SparseTalkTest`, with lost events |
| `giveway` | `StrangerTest`: six times the liar's bytes, for four |
| `tail`; `upstreamlog`; `willbringpast` | `OverloadTest`; `CarriedRoomsTest`; `BasinTest`. Each failed only with others off too |
| `ceiling`, `piling`; `jump`; `blind` | `PacerTest`; `SlowLaneTest`; `CongestionEstimatorTest`. These pace broadcasts, and are no remains of the connections' rate |
| `lag`; `probe`; `lefttosource`; `detours`, `hush` | `LaggingParentTest`; `ParentProbeTest`; `NewChildTest`; `MeshPeerTest` |
| `diffbackoff`; `trickle`, `servedbyanother`; `unnoticed`, `postponed` | `StalemateTest`; `TrickleTest`; `UnnoticedLossTest` |
| `stale`; `deafly`, `doubtsplans`; `elsewhere`, `morecopies` | `CrowdedConnectionTest`; `PocketTest`; `LostSourceTest` |
| `newcomer` | `NewcomerTest` failed in a batch that had it off, and passed in one that had not |

## Left to try

| What | State |
| --- | --- |
| The digest of the newest events (`newest`), about 75 lines | [Its deletion](switching-off-newest.patch) passed most of the lab's tests with the others above. It came too late to be checked again |
| `lefttonetwork`, `asksfirst`, `feedbacklog`, `othershub`, `firsttowait` | Suspects in the batches that failed |
| `spared` | Nothing failed, and it was deleted and put back. Without it a root that is spared heavy talk may try the broadcasts again after a minute, and no test would show that |
| `returning`, `crossingrush`, `abouttodrop`, `reforming`, `afterheavy` | Nothing failed, but they were made for the summits, or have a measured gain |
| `resubscribe`, `remindone`, `hesitation`, `leavetoanother`, `budgetrepeats`, `silentcheck` | Nothing failed. They guard against liars or hung peers, so each needs a test that has one |
| `slowway`, `earshot`, `heardonline`, `onemorepeer` | Nothing failed. They are guesses at who leads to a server. The signed beat cannot replace those, since only a gateway with no line asks for beats, and [standing beats](one-trunk.md#the-options) would double the idle air |
| One window for streams and radios; one way to fetch; one poll for the times | Not tried |
