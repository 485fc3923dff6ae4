# xg3. A summit on connections alone has become slower, and refuses more joins

- **Status:** fixed
- **Found by:** `scripts/test --large`, on 32 cores
- **Test:** `SummitRadiosIT.connectionsAloneLoseNothingAndKeepTheOrder`, which is unchanged, and `CrowdedCellTest.bystandersOfferLittleCargoWhileTheirGatewayHasNoLine`
- **Cost:** a partial phone on a cut-off group's own Wi-Fi takes what it overhears as cargo only from two minutes after the last delivery that it heard of, as one with no Wi-Fi does. What it has given a receipt for is cargo at once, as before

**How it showed.** In `summit-links`, joins were refused with "still catching up" after 120 s. The gate allows three. Nothing was lost.

| Seed | Refused at `7b257e14` | Refused then | p90 at `7b257e14` | p90 then |
| --- | --- | --- | --- | --- |
| The scenario's own | Within the gate | 8 | 43.9 s | 63.9 s |
| That seed plus 2 | 0 | 16 | 21.3 s | 95.5 s |

**Cause.** Since [sy1](sy1-carrier-leaves-a-chain-behind.md), a partial phone that reached a network on which it knew of no server took everything that it heard as cargo. The wells of a Wi-Fi with broadcasts tell those behind them of a server only while the gateway has its line. So from the outage on, each phone with only Bluetooth offered the whole rush to its parent, ahead of the backfill and beside the pages that joins wait for.

The cells were full already, with other rooms' past. The pleas, which were the first suspect, cost next to nothing: there were 1,159 in ten cells.

| One hall, the second seed, until 305 s | Offers of cargo | Steps refused |
| --- | --- | --- |
| Before | 3.8 MB, with 3.2 MB of manifests and answers | 4 |
| With the old rule for cargo, and no pleas | 0.5 MB, with 0.3 MB | 0 |
| With this fix alone | 1.0 MB | 0 |
| Without it, but with no other rooms' past, and with signers named | 2.9 MB | 0 |

Each is one run, so the bytes show the cause better than the refusals do.

**Fix.** A phone that has heard of a delivery in the last two minutes is near a server, whatever it knows of the network (`CargoForwarder`). Receipts, duties and pleas are unchanged, and `OneLossTest` and `DutyToCarryTest` pass. [The same work](../history-yields-to-talk.md) frees the cells of other rooms' past.

With both, the scenario's own seed has no refusal and a p90 of 12.7 s, in one run. The second seed was not run again with all of it. The test on a small cell counts 22 kB of custody's items, for 39 to 61 kB without the fix.

**What was weighed.** The wells could say that their Wi-Fi has a gateway, by the bit that a Wi-Fi without broadcasts has in its name. But wells that disagree on a name make crossings, which have jammed halls before ([Y93](y93-summit-on-connections-ends-unfinished.md)).
