# RG18. A phone kept a parent at the very edge of its range

- **Status:** open
- **Found by:** the project's own tests, after changes to sync had redrawn `summit-floor`
- **Test:** `SummitRadiosIT.bothCatchUpWithinTheirScenariosOwnLimits`, expected to fail. It was so marked at `06b0d33a`, and passed from `e1bcce9a` to `a5ddf6a0`
- **Cost:** with the patch, a jam that lasts over 8 s can move a phone to a longer path for two minutes
- **Known issue:** In a hall with no Wi-Fi, a phone whose parent is at the edge of its range gets everything seconds late, and can take a minute to catch up.

**How it showed.** One phone of 3,000 caught up after 51.8 s, for a limit of 45. The next took 41.8 s and 34.3 s.

**Cause.** Its parent stood 19.9 m away, where the fringe ends at 20 m. Frames took 3 to 7 s, but the connection held, and a parent is chosen by hops alone. In a run with own rooms the last phone took 62 s, and its parent was 19.9 m away too.

**[A fix that is not in yet](rg18-lagging-parent.patch).** A peer whose frames have been over 2.5 s late, twice and over 8 s apart, counts four hops more (`LagDetector`). That holds in a dense crowd that has left the broadcasts, unless its tree leads straight to the internet: there late frames are mostly the one gateway's jam.

**What is left.** The three slowest phones then took 38.7, 32.8 and 32.6 s. That is one run, with other changes too, so the gain is not proved. `summit-links` and most other gates have not been run with it.
