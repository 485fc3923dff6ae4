# K21. Across six or more Bluetooth cells in a row, talk misses its 10 s

- **Status:** partly fixed
- **Found by:** a review of the faults that the documents admitted
- **Test:** `HarshLinksTest.talkCrossesEightCellsInTime`; expected to fail: `talkCrossesTenCellsInTime`, for which no fix exists
- **Cost:** along such a row, each short event is broadcast twice at every hop; no change of format
- **Known issue:** At a round trip of 2 s, messages that cross ten Bluetooth hops or more take longer than 10 s. From six hops on, over a tenth may do so if the messages need several frames, the talk is over four a second, the broadcasts are slow, a crowd on the way is over 45, or the row ends at a gateway. Nothing is lost. Wi-Fi or a gateway along the way shortens the path.

**How it showed.** In [the sweeps](../docs/scale.md#hops). The p90 is 7.3 s over four cells, 10.6 s over six and 12.9 s over eight, as the median of five seeds. The first design had 7.5, 10.0 and 12.8 s.

**Cause.** Each hop is a second of flight, and has a tenth of its frames lost. Over eight hops more than half of the messages lose one, and a repair takes over a round trip.
Over ten hops the flight alone takes 10 s, so no design can keep the promise there.

**Fix.** Where hubs join more than two small crowds, authors and hubs send each short event twice. The p90 is now 6.5 s over six cells, 8.5 to 9.2 s over eight (six seeds) and 9.7 s over nine.
With second copies from the hubs alone it was 9.9 s over eight. With second copies between two rooms too, those took 12.5 times the message bytes, against 8.8, so that is not done.
