# Y72. The last few events of a long catch-up came seconds late, and held up all the others

- **Status:** fixed
- **Found by:** the project's own tests, run by a developer
- **Test:** `HallsTest.aLongCatchUpIsSharedAmongTheRadiosThatHaveIt`, `soItIsOnOtherSeeds`, `FecSenderTest`, `LeftoverTest`
- **Cost:** for 15 s after a parcel, a hub broadcasts three copies instead of two of a short event that it volunteers outside any parcel

**How it showed.** After [K11](k11-tests-pass-by-their-seed.md), the test of the long catch-up ran on only four seeds. On all its 28, five missed the limit of 13 s, by up to 3 s. One of them was the test's first.

**Cause.** There were two.

- A sender kept its last six parcels, however small. On Wi-Fi a dozen small ones go out in half a second, so a request for more shares often named one that was gone. The asker tried four times before it asked for the events by name, which took up to 10 s.
- A few events of each catch-up are left over from the parcels, and went in two plain copies. One listener in a hundred misses both, and could then show nothing that came after them until it had asked.

**Fix.** Parcels are kept by their size, within the same memory as before. What is left over goes three times. Seeds 1 to 30 now take 7.6 to 12.3 s.

**Review.** `FecSenderTest` fails without the first half of the fix. Twenty fresh seeds of the long catch-up pass. But its seeds 4 to 30 also passed at 7db9d505 with either half undone, and with both, so `LeftoverTest` counts the copies.
