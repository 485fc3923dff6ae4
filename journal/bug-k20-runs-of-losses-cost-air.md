# K20. Where frames are lost in runs, traffic exceeds three times the message bytes

- **Status:** open
- **Test:** expected to fail: `HarshLinksTest.aHundredPhonesKeepWithinThreeTimesTheTalkIfFramesAreLostInRunsOfEight`
- **Cost:** none, since nothing was changed
- **Known issue:** If a tenth of Bluetooth broadcasts are lost in runs of four or more, and not singly, a hall of 100 phones sends 3.3 to 10 times the message bytes. It also exceeds 3 times on some runs at 20% loss, and always at 30%. Nothing is lost, and 90% still arrive within 10 s.

**How it showed.** In [the sweeps](../docs/scale.md#burst), with 100 phones, two messages a second and 10% loss. These are the medians of five seeds.

| Frames lost in a row | The first design | `6803a93` | `1b5250d3` |
| --- | --- | --- | --- |
| 4 | 2.87 | 3.23 | 3.27 |
| 8 | 3.29 | 4.46 | 5.23 |
| 32 | 6.32 | not run | 8.97 |

The last step is partly chance: over seven seeds, runs of eight have a mean of 4.77 at `6803a93` and 5.07 at `1b5250d3`.

**Cause.** Not traced. On seed 301, runs of eight raise the bytes of events from 75 to 167 kB, and those of repairs from 33 to 91 kB. Six nodes send over 100 frames each, where two do under single losses.
So leaves that miss a run of frames probably take their hub for faint, and further hubs repeat the talk.

**Fix.** None was tried. Left to try: count the elections in that run, and let a leaf that has heard nobody at all blame its own radio before it blames the hub.
