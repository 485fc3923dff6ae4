# K21. Across six or more Bluetooth cells in a row, talk misses its 10 s

- **Status:** open
- **Test:** expected to fail: `HarshLinksTest.talkCrossesEightCellsInTime`
- **Cost:** none, since nothing was changed
- **Known issue:** At a round trip of 2 s, over a tenth of the messages that cross six Bluetooth hops or more take longer than 10 s: the p90 is about 11 s over six hops, and 13 s over eight. Nothing is lost. Wi-Fi or a gateway along the way shortens the path.

**How it showed.** In [the sweeps](../docs/scale.md#hops). The p90 is 7.3 s over four cells, 10.6 s over six and 12.9 s over eight, as the median of five seeds. The first design had 7.5, 10.0 and 12.8 s.

**Cause.** Each hop is a second of flight, and has a tenth of its frames lost. Over eight hops more than half of the messages lose one, and wait for its repair. From twelve hops on, the flight alone is over 10 s, so no design can keep the promise there.

**Fix.** None was tried. Left to try, for six to nine hops: send each event twice between hubs, at a cost in air where traffic is five times the message bytes already.
