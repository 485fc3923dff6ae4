# Y99. A phone with no neighbour waited ten seconds for a dial that had hung

- **Status:** fixed
- **Found by:** the project's own tests, run by a developer
- **Test:** `BluetoothTest.aPhoneWithNoNeighbourGivesUpSoonerButOnlyOnce`, `CrowdTest.aCrowdStaysOneMeshWhilePhonesArriveAndLeave`
- **Cost:** on a radio whose dials take over 7 s, a lone phone's first dial is wasted

**How it showed.** After an unrelated change to sync, seed 3 of that `CrowdTest` case had a p90 of 15 s for a newcomer to get in, where it must be less. Other builds gave 8 to 13 s.

**Cause.** About one dial in ten hangs, or goes to an address that has rotated, and each was given 10 s. So the p90 lay among the newcomers who had met one.

**Fix.** A phone that has no neighbour, and sights another to try, gives up its first dial after 7 s. Later dials have the whole 10 s, so that slow radios still connect.
Over the six runs with turnover, the mean of that p90 went from 10.3 to 8.8 s, and the worst from 13 to 12 s. Six runs are few, and the build that failed was not run again with the fix.
