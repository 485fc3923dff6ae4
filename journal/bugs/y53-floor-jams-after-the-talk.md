# Y53. In `summit-floor` the air filled again 40 s after the talk ended, and a few phones were still cut off at the end

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `BusyVenueTest.theAirDoesNotFillAgainWhenTheTalkEndsAndTheCrowdIsFarBehind`, `BusyVenueTest.aCrowdThatIsFarBehindReturnsToTheBroadcastsForATalkInWhichAllTakePart`, `SummitRadiosIT.aRealPhonesRadioKeepsThePromisesOfTheBrief`
- **Cost:** after heavy talk a crowd keeps to its connections for as long as it is far behind, which in a large hall can be hours. Rooms that a phone has not joined come only at their share of the air: with 90 phones, about half as fast as in the jam. When 280 phones in one room then all talk at 3 messages a second, the p90 is 4.3 s, where it was 2.0 s

**How it showed.** On the usual seed, one message had not left its sender for 145 s at the scenario's end, and at least seven phones of 3,000 lacked messages of their rooms. A later build caught up one second before the end.

**Cause.** Thirty seconds after the talk, the broadcasts ceased to count as swamped, and every phone with its screen on became a listener again. Each was still thousands of events behind, in its own way. Hubs took on the rooms that leaves and other hubs compared with them, and fetched and repeated their backlogs as talk, which keeps to no share of the air. Basins took the names of partitions, so crossings formed, and were sent every withheld room at once. The same happened while the internet was down, so its return found the floor in the wrong mode. The fix of [Y51](y51-old-events-spread-as-talk.md) was not the cause: the second rise was there before it.

**Fix.** A crowd [stays swamped](../../docs/connections.md#push-or-name) until its backlog has gone. A phone leaves sooner if its own rooms need the broadcasts; without that exception, the 280 phones had a p90 of 34 s.

| `summit-floor` | Before | After | After, seed 20270311 |
| --- | --- | --- | --- |
| Caught up (the scenario's limit is 45 s) | 179 s | 64 s | 67 s |
| Bluetooth p90 and p99, from 285 s | 1.3 and 14 s | 0.6 and 1.0 s | 0.7 and 3.7 s |
| A floor's busiest 15 s, from 330 s | 480 to 660 kB/s | under 100 kB/s | under 100 kB/s |

A later build caught up in 101 s on the usual seed, with four phones late. The limit of 45 s is left to [K3](k3-scenarios-left-out-of-ci.md).

Two other ways were tried on 280 phones. Ranking a backlog as wanted only in rooms that the peer names left the broadcasts as full as before. Holding all wanted catch-up to a share of the air took 120 s to catch up, and not 72.

**Review.** The first test fails without the fix. In some 40 runs with 24 to 180 phones, with pockets, walkers, a split and a stopped gateway, nothing was lost and the p90 stayed under 10 s. Small crowds fell quiet within three minutes of the heavy talk. The cost is wider than is said above: with 100 phones and round trips of 2 s, later talk has a p90 of 3.4 s and not 1.1 s, and takes ten times the air. Without a gateway it fills the channel: see [Y92](y92-crowd-without-gateway-keeps-to-connections.md).
