# RG18. A phone kept a parent at the very edge of its range

- **Status:** fixed
- **Found by:** the project's own tests, after changes to sync had redrawn `summit-floor`
- **Test:** `LaggingParentTest`, `SummitRadiosIT.bothCatchUpWithinTheirScenariosOwnLimits`
- **Cost:** a jam that lasts over 8 s can move a phone to a longer path for two minutes

**How it showed.** One phone of 3,000 caught up after 51.8 s, for a limit of 45. The next took 41.8 s and 34.3 s.

**Cause.** Its parent stood 19.9 m away, where the fringe ends at 20 m. Frames took 3 to 7 s, but the connection held, and a parent is chosen by hops alone. In a run with own rooms the last phone took 62 s, and its parent was 19.9 m away too.

**Fix.** A peer whose frames have been over 2.5 s late, twice and over 8 s apart, counts four hops more (`LagDetector`). That holds in a dense crowd that has left the broadcasts, unless its tree leads straight to the internet: there late frames are mostly the one gateway's jam.

**Result.** With this change alone, `summit-floor` catches up in 38.7 s, and `summit-links` in 191.5 s for a limit of 240. Both ran once, on the build's seed. The change redraws a run, so the gain on other seeds is not proved.
