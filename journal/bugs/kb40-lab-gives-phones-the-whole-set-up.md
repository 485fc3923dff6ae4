# KB40. The lab started phones with the whole set-up, so its gates passed where real phones fail

- **Status:** fixed
- **Found by:** a developer, while simulating the largest venue
- **Test:** `StartingDisksTest`, and every simulated test
- **Cost:** `summit` takes about twice the processor time

**Cause.** Only above 50,000 events did a phone start with its own rooms alone. A switch did that for smaller set-ups, and no test used it.

**Fix.** That start is the default in the simulator, the fuzzer and the processes mode, and the switch is gone. A phone that was off holds the same word as the others that the home server has its part of the set-up.
No limit, workload or seed changed. At first, a test that failed with the new start asked for the whole set-up, and had a twin that was expected to fail. That option is gone too, and such a test [names its one miss](../an-honest-lab.md#gates-that-miss). [The table of scenarios](../../docs/performance.md) has the present state.

| Failed at first | How |
| --- | --- |
| The three keynotes | Too much air, and `keynote-narrow` collapsed |
| `late-arrival`, `overnight`, `small-rooms` | Late |
| Four tests of `BasinTest` | A room's talk or the catch-up was a little late |
| `BusyVenueTest`, on 3 seeds of 300, and with 26 phones | A join waited over 30 s for its room |
| The fuzzer's seed 90 | A phone joins a room whose creation nobody in its reach holds, and is refused after two minutes |
| One kept scenario of the fuzzer | A ban was answered late |
| One floor of `ExtrasTest` | 1,131 bytes a second when idle, for a limit of 840 |

The audit of "left" takes the set-up for kept elsewhere, also in a scenario that has no server.

**The summits.** Their tests were the last to ask for the whole set-up. `summit` was tried without that, on the build's seed. Nothing was lost and all views were equal, but one room had 88% of its talk in time.
It took 54 minutes of processor time, about twice as much, since 3,000 phones first fetch each other's events. `summit-floor` missed only its catch-up ([RG18](rg18-a-parent-at-the-edge-of-range.md)). `summit-links` was not tried.
