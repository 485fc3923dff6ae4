# K20. Where frames are lost in runs, traffic exceeds three times the message bytes

- **Status:** open
- **Found by:** a review of the faults that the documents admitted
- **Test:** expected to fail: `HarshLinksTest.aHundredPhonesKeepWithinThreeTimesTheTalkIfFramesAreLostInRunsOfEight`
- **Cost:** none, since nothing was changed
- **Known issue:** If a tenth of Bluetooth broadcasts are lost in runs of four or more, and not singly, a hall of 100 phones sends 3.3 to 10 times the message bytes. It also exceeds 3 times on some runs at 20% loss, and always at 30%. Nothing is lost, and 90% still arrive within 10 s.

**How it showed.** In [the sweeps](../sweep-plots.md#burst), with 100 phones, two messages a second and 10% loss. These are the medians of five seeds.

| Frames lost in a row | The first design | `6803a93` | `1b5250d3` |
| --- | --- | --- | --- |
| 4 | 2.87 | 3.23 | 3.27 |
| 8 | 3.29 | 4.46 | 5.23 |
| 32 | 6.32 | not run | 8.97 |

The last step is partly chance: over seven seeds, runs of eight have a mean of 4.77 at `6803a93` and 5.07 at `1b5250d3`.

**Cause.** There are three. A leaf that misses a run of its hub's frames takes the hub for faint, and asks for another: about 50 nodes take office in one run.
A leaf that gets many events as repairs takes their authors for out of range, and the hub then repeats every event. And the hub repairs for the worst of 100 listeners, at once if it lacks eight events.

**Tried.** None of these was kept. They ran on two or three seeds with runs of eight, where the traffic is 4.3 to 5.3 times the message bytes.

| Change | Traffic |
| --- | --- |
| A leaf does not count losses around a silence of seven usual gaps between frames | 3.8 and 4.4; with runs of four, 2.96 and 3.00 |
| The same from four gaps, and it waits for the running repairs unless it lacks 24 events | 3.0 and 3.6 |
| Much the same, and after a silence it waits 2.5 times as long before it asks | 3.3 to 4.8 |
| As a bound: no hub is ever faint, none repeats events, and nobody asks early | 3.0 and 3.2 |

So even the bound misses, since repairs alone double. And four usual gaps pass by chance before one frame in fifty, so that rule would also blind leaves that really are far from their hub.
That does not show that no fix exists: with unlimited patience, the worst listener of a run loses only about a fifth of the frames. Left to try: a repair rate that is set by the tenth-worst listener.
