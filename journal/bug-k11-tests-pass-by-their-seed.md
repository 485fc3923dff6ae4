# K11. Some simulated tests pass on their own seed and fail on others

- **Status:** open
- **Test:** expected to fail: `WalkingTest.soItDoesWhateverTheSeed`, `HallsTest.soItIsWhateverTheSeed`, `StrangerTest.theLastEventsAreSmearedWhateverTheSeed`
- **Cost:** none, since nothing was changed
- **Known issue:** Where the only way between two groups is a doorway in which nobody stays long, over a tenth of the messages sometimes take more than 10 s, and a long catch-up sometimes takes a few seconds more than its test allows. Nothing is lost. A change to sync can turn these tests red through no fault of its own.

**How it showed.** With the simulation's seed set to 2 to 6, three seeds failed at least one test. The four cases were run again on more seeds, before catch-up was paced by the size of the crowd:

| Case | Seeds | Failed | By how much |
| --- | --- | --- | --- |
| `WalkingTest.talkCrossesADoorwayInWhichNobodyStaysLong` | 1 to 16 | 2, 7, 13 | A p90 of 11 to 13 s, against 10. Half of the seeds have about 3 s or less |
| `HallsTest.aLongCatchUpIsSharedAmongTheRadiosThatHaveIt` | 2 to 6 | 4 | 15.7 s, against 13 |
| `StrangerTest`, the attack `smear` | 2 to 9 | 3, 4 | The attacker never struck |
| `BasinTest.phonesFindOtherFeedersWhenTheirsLoseTheWifi` | 2 to 9 | none | Seed 4 had failed before the fixes to pacing. That was not traced, so it may be chance |

**Cause.** The first two are real misses, and were not traced. The third is a fault of the lab: `smear` needs a long event that the attacker has put together, and on those seeds it has none. By reading, that is because `Hearsay` asks for no lost piece and decodes no mix.

**Fix.** None was tried. Each new test goes through some thirty seeds, and stops at the first that fails, so it does not itself depend on one seed. The other cases were not run again on other seeds.
Left to try: trace the change of bridge on `WalkingTest`'s seed 2; and let the attacker decode the repair stream.
