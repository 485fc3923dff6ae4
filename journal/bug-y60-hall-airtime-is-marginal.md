# Y60. The scenario `hall` exceeds its airtime on some runs, so a change to sync can turn its gate red by chance

- **Status:** open
- **Test:** none that is expected to fail: which seeds miss changes with every change to sync
- **Cost:** none, since nothing was changed
- **Known issue:** On a floor of 300 phones of which a third stroll about, with Bluetooth broadcasts alone, traffic is sometimes 3.0 to 3.6 times the message bytes, and the p90 has once been just over 10 s. Nothing is lost.

**How it showed.** While [forged beacons](bug-k10-forged-beacons.md) were being mended, `hall` was run 14 times on four seeds, with trial versions of that fix. Its airtime ranged from 2.34 to 3.55 times, and seven runs were over 3. One of those had nearly all of the fix switched off.
Three runs of the code before it gave 2.53 to 2.83. That is too few to say whether the fix has made it worse. The version that was kept gave 2.57 on seed 1, and was not run on other seeds.

**Cause.** Not traced. In a run that missed, the number of nodes that were hubs within 20 s swung between 15 and 37, and each hub repeats every event.

**Fix.** None was tried. Left to try: twenty seeds before and after that fix; and finding why so many take office when a hub walks off.
