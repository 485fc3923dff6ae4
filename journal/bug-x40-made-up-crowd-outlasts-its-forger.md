# X40. A made-up crowd keeps two rooms apart for minutes after its forger has stopped

- **Status:** open
- **Test:** expected to fail: `BlockadeTest.twoRoomsThatTouchThroughSilentLeavesAgreeSoonAfterACrowdWasMadeUp`
- **Cost:** none, since nothing was changed
- **Known issue:** Where two rooms touch only through one silent phone of each, on a radio that only broadcasts, a stranger who sends frames under made-up names can keep their messages apart while doing so, and for about ten minutes more. All arrive in the end. A message from either of those two phones shortens the wait.

**How it showed.** Two cells of 30 talked once in 20 s, under five minutes of false sketches at two a second. Their views still differed 210 s after the attack, and agreed 600 s after it. In the test's smaller venue, 2 seeds of 16 differ after 210 s.

**Cause.** Only a leaf's beacon or message shows the other room that it is there. Leaves share one budget of beacons, and a name counts towards the crowd for ten minutes. [An earlier fix](bug-k10-forged-beacons.md) bounds what unproved names add to a leaf's mean gap, but the bound is five minutes.

**Fix.** None was tried. A lower bound would multiply the beacons of a large honest crowd, most of whom sign nothing either. Android's radio also advertises its partition ([Y5](bug-y5-doorway-unnoticed.md)), which calls for a beacon whatever the crowd.
