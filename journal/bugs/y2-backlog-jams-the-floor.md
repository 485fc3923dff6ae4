# Y2. When the talk eased, the withheld backlog jammed the floor

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BusyVenueTest.theBacklogOfOtherRoomsTakesOnlySpareAirAndComesInTheEnd`
- **Cost:** in a crowd, rooms that a phone has not joined come at as little as 6,000 bytes a second for all radios in range, and the home server's receipts at 10,000, so both can lag by minutes or more

**How it showed.** Thirty seconds after a flood, every feeder sent every child all the other rooms. In `summit-floor` 2,554 members lacked a message at the end.

**Cause.** The pace was set by delay, which phones at the edge of a crowd do not see. Digests started again too, and their answers kept to no pace. Hubs broadcast the same backlog, and phones on Wi-Fi asked them for it.

**Fix.** The backlog is never released at once. It has [a share of the air](../../docs/connections.md#push-or-name), divided by the crowd, and a phone compares room by room for as long as counts show it far behind. The preference for feeders ends 30 s after the load, or in a crowd after its backlog ([Y53](y53-floor-jams-after-the-talk.md)), and not after 15 minutes. The reproduction passed on two seeds, with a p90 of 0.7 s.

| `summit-floor` | Before (seed 20270105) | After (seed 20270202) |
| --- | --- | --- |
| Bluetooth p90, to 228 s | 55.9 s | 0.66 s |
| Bluetooth p90, from 285 s | 637 s | 0.68 s |
| Members that lack a message | 2,554 | none; views equal |
| Caught up (the scenario's limit is 45 s) | not in 780 s | 152 s |

[K3](k3-scenarios-left-out-of-ci.md) has later runs of both Summits. The share was at first too small for a small crowd: see [Y50](y50-small-crowd-falls-behind.md).
