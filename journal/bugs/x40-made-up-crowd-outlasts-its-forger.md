# X40. A made-up crowd keeps two rooms apart for minutes after its forger has stopped

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `BlockadeTest.twoRoomsThatTouchThroughSilentLeavesAgreeSoonAfterACrowdWasMadeUp`, `soTheyDoIfOnlyThoseTwoLeavesHeardItsForger`
- **Cost:** a leaf that forgets true names by mistake sends more beacons until it has heard them again; by reckoning, forged repeats can make a crowd of 300 send three or four times its budget of beacons; no change of format

**How it showed.** Two cells of 30 talked once in 20 s, under five minutes of false sketches at two a second. Their views still differed 210 s after the attack, and agreed 600 s after it. In the test's smaller venue, 2 seeds of 16 differ after 210 s.

**Cause.** Only a leaf's beacon or message shows the other room that it is there. Leaves share one budget of beacons, and a name counts towards the crowd for ten minutes. [An earlier fix](k10-forged-beacons.md) bounds what unproved names add to a leaf's mean gap, but the bound is five minutes.

**Fix.** A lower bound would multiply the beacons of a large honest crowd. So a leaf checks its count against the beacons that it hears (`CrowdAudit`), where it has no connections.
If all leaves have counted made-up names, far fewer beacons come than the budget allows. If only a few have, the same senders come far more often than in a crowd of that size. On either sign it forgets the silent names that have signed nothing.

| Who heard the forger | Seeds whose views differed 210 s after the attack | With the fix |
| --- | --- | --- |
| Both rooms | 13 of 80 | none |
| Only the two leaves | 11 of 40 | 1 of 40 |

The evidence takes a minute or two of silence, and beacons are drawn by lot, which accounts for the rest. Under sparse talk it takes longer, but there a leaf's beacons are many minutes apart in peace too.
Android's radio also advertises its partition ([Y5](y5-doorway-unnoticed.md)), which calls for a beacon whatever the crowd.
