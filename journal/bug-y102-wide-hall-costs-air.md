# Y102. A wide hall of 100 phones sends far over three times the message bytes

- **Status:** open
- **Found by:** a tester of the fixes
- **Test:** expected to fail: `OpenBugsTest.aWideHallSendsAtMostThreeTimesTheMessageBytes`
- **Cost:** none, since nothing was changed
- **Known issue:** in a hall of 100 phones that is too wide for one Bluetooth hop, traffic is 4 to 8 times the message bytes for each copy that is needed, and not 3. Nothing is lost, and 90% arrive within 4 s.

**How it showed.** 100 still phones in a hall of 40 by 25 m said two messages a second. Three relays reach them all, so four copies are allowed. As processes they sent 6.5 and 7.8 times the message bytes for each copy, and simulated 3.8 to 6.5. At `10a43fb8` it was 4.0, and 2.5 to 4.4.

**Cause.** By reading, the fix to [K21](bug-k21-long-rows-miss-ten-seconds.md) takes such a hall for a long row (`Election.isInARow`), and sends short events twice. The excess that was there before was not traced.

**Fix.** None was tried. Left to try: send twice only where the hub is several hops from the end of its partition, or undo that fix.
