# Y60. The scenario `hall` exceeded its airtime on a third of seeds, so a change to sync could turn its gate red by chance

- **Status:** partly fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `AcceptanceTest` (`hall`), `HubTableTest.aHubIsLeftBehindOnlyIfItFallsSilentInOfficeWhileAnotherIsHeard`; expected to fail: `HarshLinksTest.aPhoneThatLeavesItsHubAsTheTalkEndsSoonGetsTheLastMessage`
- **Cost:** in a crowd of over 45, a node that has left hubs behind waits up to 1.5 round trips longer to take office, and hubs that hear each other send half as many mixes unasked; no change of format
- **Known issue:** On a floor of 300 phones of which a third stroll about, with Bluetooth broadcasts alone, a phone that walks out of its hub's range just as the talk ends can take a minute to get the last messages. Traffic is 1.8 to 2.8 times the message bytes, and may seldom exceed 3. Nothing is lost.

**How it showed.** On seeds 11 to 16, b74c21f4 took 2.75, 2.76, 2.97, 2.65, 3.46 and 2.99 times the message bytes. d2e2949c took 2.86, 1.94, 2.75, 3.09, 3.04 and 2.80, with one catch-up of 101 s on seed 15.
So the fix for [forged beacons](k10-forged-beacons.md) was not the cause.

**Cause.** Up to 18 nodes take office when a hub walks off, but nearly all yield within two seconds, and cost little. The air follows the hubs that stay: 7 in a good run, and 15 in a bad one.

- Rivals ranked by the neighbours that they had heard, which favours walkers. Four in ten hubs of a bad run were walkers.
- When two hubs met, both counted as passing. A passing hub relieves nobody, and calls for a spare. So more hubs made more meetings, and most notices were withdrawn though no leaf had objected.
- Each hub repaired as if it were alone, though most leaves hear several. Mixes, and the names for each walker that came, were over a quarter of the air.

**Fix.** A node counts the hubs that it once heard well and that have fallen silent in office. Of those who stand, 77% count none, and of walkers 23%.
In a crowd of over 45, that count lengthens a candidate's wait, lowers its rank, and decides which of two hubs is passing.
Hubs there that hear each other send half as many mixes, over 30 s and not 90, except after a rush. One that has left office sends no parting mixes.

| `hall` | Seeds | Airtime | p90 | Caught up |
| --- | --- | --- | --- | --- |
| Before, at 1b5250d3 | 7 | 2.40 to 3.15, mean 2.76 | up to 11.6 s on the three that were read | up to 42 s on those |
| After | 13 | 1.84 to 2.82, mean 2.43 | 4.2 to 9.5 s | 6 to 36 s |

The second row was taken before the exception for a rush was added. An earlier version, without the last part of [Y62](y62-requests-go-to-those-who-have-left.md), caught up in 47 and 62 s on two seeds of twelve.
The cause is still there: in a quiet crowd a hub is missed only after 31 s. A first election that goes badly also stays, since each of its hubs is needed where it stands.

These were tried, mostly on ten seeds of a hall with half the phones, and gained nothing or cost waiting time: no spares for passing hubs, ignoring or waiting out gaps within one partition,
a longer random wait, a notice that is not withdrawn, and repeating nothing while giving notice.
