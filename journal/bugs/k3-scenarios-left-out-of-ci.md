# K3. CI left out nine of the 34 scenarios

- **Status:** partly fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `SummitRadiosIT.aRealPhonesRadioKeepsThePromisesOfTheBrief`, `connectionsAloneKeepThemAndEndWithTheSameViews`; expected to fail: `AcceptanceTest.crowdedFloorsKeepTheScenariosOwnLimitsToo`, `SummitRadiosIT.bothCatchUpWithinTheirScenariosOwnLimits`
- **Cost:** `AcceptanceTest` takes about three times as long. The two Summits take 65 minutes of processor time and 16 GB
- **Known issue:** `summit-floor`, `summit-links` and `keynote-hall` catch up later than their scenarios allow, and so do `real-phones` and `hall` on some seeds. While everyone changes rooms in `changeover`, some seeds miss the 80% in time for single rooms, and for announcements, which can then take 30 s. `keynote-hall` takes four to five times the message bytes, where its scenario allows three. On one seed in five, `keynote`, `keynote-narrow`, `crowd-quiet` and `hall` took 3.1 to 3.9 times, and `keynote-narrow`, `packed` and `rejoin-bridge` caught up a few seconds late, and on some seeds one room of `guest-wifi` has a little under 90% in time. Nothing is lost. CI does not run `summit-10k`.

**How it showed.** Most of the nine broke a promise, and nothing noticed.

**Cause.** They were left out because they failed, or were slow.

**Fix.** `packed`, `hall` and `guest-wifi` are gated in full. `changeover` is gated but for each room's own share. `real-phones` and `keynote-hall` are gated but for catching up, airtime and each room's share. `summit-floor` and `summit-links` are gated but for catching up. Two tests expect those limits to fail.

| | Caught up | Its limit | The scenario's end | Processor time | Memory |
| --- | --- | --- | --- | --- | --- |
| `summit-floor`, three runs since [Y53](y53-floor-jams-after-the-talk.md) | 64, 67 and 101 s | 45 s | 180 s | 20 minutes | 7 GB |
| `summit-links`, three runs | 264, 369 and 384 s | 240 s | 440 s | 45 minutes | 9 GB |

On the floor, only a handful of phones are late. The latest had lost their connections to phones on Wi-Fi, most of them in the first half minute after the internet's return, when the air is full.

In `changeover` the gateway stands in the corridor, where the air of all four rooms meets. Wells that miss broadcasts there fetch 300 joins as talk over their connections. Fetching other rooms' events as catch-up is left to try.

[The latest runs on five new seeds](../scenarios-after-the-fixes.md) list every miss.

The last phone of `summit-floor` has since been traced: see [RG18](rg18-a-parent-at-the-edge-of-range.md).

`summit-links` has since been [traced and made quicker](../history-yields-to-talk.md), and still misses its limits. The equal views above were those of phones that started with the whole set-up.
