# No rate for Bluetooth

## The problem

One rate served all the connections of a Bluetooth radio, and followed the delay of its peers' frames. It took about 620 lines, and it left the air idle: `real-phones` caught up in 239 s, for a limit of 90.
[Windows everywhere](windows-for-connections.md#what-was-left-out) had been tried, and had failed nine tests for causes that nobody had traced.

## The rule

A real Bluetooth connection loses nothing, and takes the next frame only when the air has carried the last. A full channel therefore already serves its connections in turn, and no queue can overflow. Such a link needs neither a rate nor a window.
Only a link that drops frames needs a window, whatever its medium. So there is one `ConnectionSender`, and `PacedSender`, `WindowedSender`, `RateController`, `SendQueue`, `PathDelay` and `PeerDelay` are gone.

Each figure is of the gate's own seed, so small differences say nothing.

| | With the rate | Without | Limit |
| --- | --- | --- | --- |
| `real-phones`, catch-up | 239 s | **45 s** | 90 s |
| `changeover`, catch-up | 70 s | **51 s** | 60 s |
| `late-arrival`, the newest talk | 101 s | 71 s | 25 s |
| `late-arrival`, p90 of talk | 15.9 s | **19.1 s** | 10 s |
| `overnight`, the newest talk | 152 s | 141 s | 25 s |
| `overnight`, p90 of talk | 50 s | 42 s | 10 s |
| 20 pocketed phones at twice their channel's capacity, the last delivery | 95 s | 83 s | |

**What it gives up.** Backfill no longer yields to the talk of other connections, or to a hub's broadcasts. It only waits behind its own connection's talk. The rate had done little of that (KB28).
Windows on connections that lose nothing were not measured again: the earlier try had them, and passed fewer tests.

## Windows on a long, lossy path

The windows had been tuned on Wi-Fi, where the aim is many round trips. At 2 s it is 1.3 round trips, and three things went wrong. Real gateways showed it too: 600 kB took over ten minutes on such a link.

| Fault | Instead |
| --- | --- |
| A window grew by 12% a round trip, and a tenth of loss took 20% off. So it never left its first size | While pongs are prompt, loss is weighed against the growth, and wins beyond a quarter of the frames |
| With four pings to a window, and a fifth of those lost, the link stood idle for a third of the time | Up to 16 pings, and a quarter more may be on its way |
| Delay that was taken for the path's own left no margin, so the window hardly grew | An eighth is added to it |

| Share of 100 kbit/s at 2 s and 10% loss (`FlowControlTest`) | Before | After |
| --- | --- | --- |
| The path was long from the start | 55% | 82% |
| It had been short | 5% | 78% |

| A newcomer on that link (`NewcomerTest`) | The newest talk through two strangers, median | All its rooms, in times of the link |
| --- | --- | --- |
| The rate | 15.8 s | 1.42 |
| The windows as they were | 18.2 s | 1.73 |
| Those, and the link's `Pacer` too | 17.7 s | 1.67 |
| The `Pacer` alone | 15.7 s | 1.36 |
| More pings alone | 16.5 s | 1.47 |
| **All three changes** | **15.2 s** | **1.45** |

The `Pacer` alone is as good on one link, but [it fails on a shared channel](connection-pacing.md).

| Tried | Result |
| --- | --- |
| A fifth of all bytes may be lost for free | A buffer of 30 ms was overrun until the repeats' budget ran out |
| A quarter more on its way on every path | After a channel had shrunk, its queue stood at 538 ms, for 500 |
| At most 2 s and two round trips between frames | A longer path was found in 45 s and not 80, but 20 peers overflowed a thin Wi-Fi |
| A margin of a quarter on the path's delay; none | 3 of 12 such crowds came near an overflow, against 1 of 12 with an eighth. With none, no crowd did, but the link above got 27% |
| Frames may overtake each other by a sixteenth of a round trip on Bluetooth | The rate had spread frames out. Without it, 13% were repeated on a link that lost none. Wi-Fi's rule now holds everywhere |

## A collapse that the fuzzer found

Plain seed 1100659 has 18 phones, each linked to all the others, on 52 kbit/s with 22% loss. With windows it never recovered, and four messages did not arrive in twelve minutes.
Acknowledgements, tallies and requests keep to no window, and with their headers they alone were twice the channel. The peers had met behind a full queue, so their stamps showed none.

| | Offered in the first four minutes, on 6.5 kB/s | The last of the early talk |
| --- | --- | --- |
| The rate | 25 to 36 kB/s | In the sixth minute |
| Windows | 20 to 24 kB/s | Never |
| Small frames take turns when the stamps show 1.4 s, or 0.9 s | 17 to 30 kB/s | Never: the stamps showed nothing |
| They do so after a pong that took 3.5 s | 4 to 10 kB/s | In the third minute |
| And the channel then counts as full and congested | 1 to 7 kB/s | In the third minute |
| **The same, only while over half of the pings go unanswered** | 2 to 8 kB/s | In the third minute |

Late pongs alone will not do, even two in a row: a gateway with ten phones, at 2 s and 1.5 s of jitter, then fell behind. An overflow also drops most pings. The test is in `OverloadedConnectionsTest`.

## What stays

- **A path that suddenly grows from 2 ms to 2 s stalls catch-up for 80 s** in frames of 1,400 bytes, and for 30 s in frames of 244. A window learns only from its frames, and the least window sends one in 22 s.
- `LagDetector` chooses parents, `RoundTripCeiling` paces broadcasts, and `OneWayDelay` shows a full channel. None of them served only the rate.
- `OverloadedConnectionsTest` measures the air a minute after the last delivery. In pockets that now falls on the telling of routes, which follows 84 s after the talk with or without the rate: 1,560 bytes a second, for 1,250. It is a known miss.
- **A crowd's joins are not put last on Bluetooth.** With 300 joins in 10 s into the room of a floor of 30 phones, talk's p90 was 25 s. Using `CrowdJoins` on the connections too made that 28 s, on one seed, so it was left out. Why it gains nothing was not traced.
- `summit-links` was not run.
