# A review of the tests that changed with the new rules

**The problem.** A change of the rules touches most tests, and a test is easily loosened in passing. Someone who wrote none of the changes read the difference in all 168 tests, harnesses, scripts and audit files that were modified or deleted since `97b06091`.
Where a test looked weaker, its strictness was put back and it was run. No audit on real processes was run for this review.

## Made strict again

| Test | What it had lost | Now |
| --- | --- | --- |
| `HeldUpTalkTest`, a new phone and four bans | Its 35 s and 420 kB were sized for 320 kB of kept lists, which are gone. It takes 37 and 58 kB, so seven times that would have passed | 10 s and 80 kB |
| `Flooder`, for `FloodTest` | Each waiting message used to name another missing event. After the port all named one event that the victim holds, so nothing was asked for | Each has a dangling link of its own |
| `RetentionTest`, a revocation after a thief's decoys | It asked only that the true message come first, since new decoys are valid talk | The exact timeline, with decoys in both forms |
| `Shell` | Every command got ten minutes, because one benchmark needed more than 90 s | Only benchmarks do |
| The audit's "stock marks are true" | It did not ask when the mark comes | Within 1 s of its message, with a forgery. Two recorded runs of `rough` pass, and the forgery is caught in both |
| The audit's `rough` | After a gateway said at rest that it was catching up, the judge began to wait up to 120 s for that to end. `audit/run` damaged as many frames, and did not wait | The wait is gone. A damaged count could stand that long, which is mended (`DamagedNameTest`) |
| `HeldUpTalkTest`, a ban ahead of its subject's talk, and `BrowserKeyTest` | The one let it hide under 100 of 3,000 messages, and the other checked only the end | None is hidden at any step, since [the kept lists are back](bugs/r83-ban-of-a-heavy-talker-hides-a-few-events.md) |
| `LimitsTest`, pages among rejected events | It ran in version 2 only | It runs in both. New talk is rejected for resting on a join that a ban has ended |
| `ConvergenceTest` | Three pinned seeds, since the stories are drawn differently | The three stories were recorded with the generator of `97b06091`, and pass every present check (`RecordedStory`) |
| The merged audit | [Five checks](one-audit.md) | They are in `rough` |
| The audit's revocations | One that was refused eight times was forced | None is forced |

## Still weaker

| Test | How | Why it stays |
| --- | --- | --- |
| `OverdraftTest` | If a number that was issued twice, to an attendee and to a home server, is overdrawn, it first gives the node both enrolments. The history that fails without that is pinned, and expected to fail | Once that badge overdraws, whether talk waits for its link depends on which enrolment a node has. To store the other after all would pass the test and mend nothing, since no comparison covers a void id. It takes a new marker in sync. Section 4 of the protocol forbids such a number, but `97b06091` converged with one |
| The audit's replies | A reply may lack its target between two pages of a reading | That is older than the new rules |
| `SummitIT` | Its 600 s leave out the time for which other programs kept it from a core | It is the same on a quiet machine, and the suite now gives it only six cores |
| `RetentionTest`, memory | New talk may take 160 bytes for each retained event. The test of 80 is expected to fail | A link is a second id, which is known before its event and can mean several. It doubles the bound of [R68](bugs/r68-retention-can-fill-a-heap.md) |

## As strict, or rightly changed

- `ProcessesIT` and `FailoverIT` are unchanged but for their priority. `CostFuzzTest` has its old bounds and seeds, and more graphs. The model has as many tries, and more situations that must occur.
- `KeptListsTest` lost only the two tests of the deleted writer. The expected failures of `KicksTest` and `VenueBanTest` became passing tests of `KEEP`.
- `HostedTest` now withholds its event inside deflated parcels too, which its story always assumed. The gateway's case of `RecoveryTest` moved to `BehindHomeTest`, which is stricter.
- `StockSyncTest` asks for the bundled text and no reading, where it asked for a reading. `SdkGapsIT` holds the deleted case with the real client.
- `VenueMakeTest`, `PowerTest`, `VenueTest` and `MembershipTest` follow the new settings, official joins and signed repeats.
- `OldReleasesIT` is new. It no longer asks that an old badge's code be printed the same, but signs in with the old print.
- `BusyVenueTest` has all its seeds again, and no test of the product was newly marked as expected to fail or disabled.

## The runner

Every class with a test is named as `suite/` expects, or is a contract that such a class extends. Fuzzers count runs and not seconds, so a low priority takes nothing from them.
Error Prone, NullAway, Spotless, the app's checks and tests, and Android's API check all still run. A planted test that failed, was badly formatted and dereferenced null failed all three jobs, and `scripts/test` exited with 1.
