# K21. Across six or more Bluetooth cells in a row, talk misses its 10 s

- **Status:** open
- **Found by:** a review of the faults that the documents admitted
- **Test:** expected to fail: `HarshLinksTest.talkCrossesEightCellsInTime`, and `talkCrossesTenCellsInTime`, for which no fix exists
- **Cost:** none, since the fix was undone
- **Known issue:** At a round trip of 2 s, over a tenth of the messages that cross six Bluetooth hops or more take longer than 10 s: the p90 is about 11 s over six hops, and 13 s over eight. Nothing is lost. Wi-Fi or a gateway along the way shortens the path.

**How it showed.** In [the sweeps](../sweep-plots.md#hops). The p90 is 7.3 s over four cells, 10.6 s over six and 12.9 s over eight, as the median of five seeds. The first design had 7.5, 10.0 and 12.8 s.

**Cause.** Each hop is a second of flight, and has a tenth of its frames lost. Over eight hops more than half of the messages lose one, and a repair takes over a round trip.
Over ten hops the flight alone takes 10 s, so no design can keep the promise there.

**Fix.** One was tried and undone. Where hubs joined more than two small crowds, authors and hubs sent each short event twice. The p90 was then 6.5 s over six cells, 8.5 to 9.2 s over eight (six seeds) and 9.7 s over nine.
With second copies from the hubs alone it was 9.9 s over eight. But a hub cannot tell a row from a wide hall, where the second copies cost about a third more air and were not needed: see [Y102](y102-wide-hall-costs-air.md).
Left to try: let the far end of a row ask for second copies. That changes the protocol, since an event counts its hops only up to three.
