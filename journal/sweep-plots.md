# The plots of the sweeps

**These sweeps are of `1b5250d3`, an earlier sync.** [Performance](../docs/performance.md) has the current figures.

Each sweep varies one figure and holds the rest: 100 phones on one Bluetooth broadcast channel of 1,000 kbit/s, with 100 kbit/s each, a round trip of 2 s,
10% loss, and 2 messages a second for three minutes. `scripts/sweeps/plans.py` has the exceptions. All runs are simulated.
[The journal](sweeps.md) says what we made of them.
Harbor misses its limit on traffic [where losses come in runs or are heavy](bugs/k20-runs-of-losses-cost-air.md), and its 10 s [from six hops on](bugs/k21-long-rows-miss-ten-seconds.md).

    scripts/sweep --keep current      # runs them all, and rewrites this page
    scripts/sweep burst crowd=1000    # runs a few, and only prints them

- A cell is the **median seed (and the worst)**, then *the same for [the baseline](baseline.md)*. The baseline's records do not say who sent a frame.
- Airtime, waits and catch-up are [the checker's](../docs/scenarios.md). Airtime and frames count all that is sent from the first message to the end of the run.
- "All caught up" runs from the end of the talk, or from the meeting, until the last phone shows the last message. Catch-up's bytes are all those sent in that time.
- "Delivered under load" is the messages that the mean phone has shown when the talk ends, for each second of it.
- A promise that did not hold when a run ended is listed under its table. That of latency is not, since the table shows it. In the two current cases, at 30% loss, one receipt had not come 40 s after the talk. Lengthened, those runs keep every promise.

<!-- scripts/sweep writes the rest of this page. -->

[The baseline figures](sweep-plots/baseline.csv) are of `671891a`, on seeds 301, 302, 303, 304, 305.
[The current figures](sweep-plots/current.csv) are of `1b5250d3`, on seeds 301, 302, 303, 304, 305.

## `crowd`

![Crowd size, on one broadcast channel](sweep-plots/crowd.svg)

| phones | Airtime, × message bytes | p90, s | p99, s | All caught up, s | Frames a message | Busiest node, % of frames |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 2.37 (2.4) *2.28 (2.32)* | 2.96 (3.33) *3.32 (3.84)* | 7.09 (7.36) *8.23 (9.11)* | 5.6 (8) *3.2 (8.6)* | 2.71 (2.79) *2.79 (2.83)* | 36.1 (46.7) |
| 30 | 2.18 (2.23) *2.43 (2.46)* | 2.79 (2.94) *3.51 (3.89)* | 9.32 (9.96) *10.9 (14.3)* | 9.8 (13.9) *11.3 (14.4)* | 2.44 (2.63) *3.03 (3.09)* | 32.1 (33.5) |
| 100 | 2.24 (2.28) *2.49 (2.6)* | 2.48 (2.77) *2.24 (2.69)* | 8.47 (8.82) *7.97 (9.09)* | 10.9 (11.3) *11.4 (14.9)* | 2.62 (2.69) *3.09 (3.27)* | 31 (31.7) |
| 300 | 2.27 (2.34) *2.61 (2.74)* | 2.24 (2.39) *2.19 (2.26)* | 7.53 (8.24) *7.22 (7.29)* | 13 (19.4) *11.2 (17.3)* | 2.61 (2.75) *3.21 (3.51)* | 31.5 (33) |
| 1,000 | 2.34 (2.36) *2.71 (2.8)* | 2.17 (2.18) *2.08 (2.11)* | 7.12 (7.38) *6.56 (6.75)* | 12.5 (17.5) *17.1 (20.7)* | 2.73 (2.84) *3.39 (3.48)* | 31.9 (32.5) |

## `connections`

![Crowd size, with six connections a phone, at 1 message a second](sweep-plots/connections.svg)

| phones | Airtime, × message bytes | p90, s | p99, s | All caught up, s | Frames a message | Busiest node, % of frames |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 2.19 (2.29) *2.71 (2.97)* | 2.28 (3.17) *4.56 (4.71)* | 6.55 (9.72) *8.07 (8.17)* | 2.2 (4.1) *4.8 (6.6)* | 31.7 (32.7) *43.9 (50.8)* | 21.7 (23.8) |
| 30 | 1.92 (1.96) *2.79 (2.85)* | 4.33 (4.38) *5.73 (5.76)* | 9.22 (9.94) *8.53 (8.58)* | 5.2 (6.9) *7.8 (9.1)* | 103 (107) *155 (161)* | 6.14 (7.22) |
| 100 | 1.81 (1.83) *2.81 (2.83)* | 5.46 (5.49) *6.76 (6.8)* | 9.93 (10.5) *9.98 (12.1)* | 12.7 (15) *10.8 (13)* | 360 (369) *540 (546)* | 1.76 (2.02) |
| 300 | 1.8 (1.83) *2.82 (2.85)* | 7.4 (7.62) *7.78 (7.81)* | 12.6 (13.2) *10.7 (10.9)* | 14.8 (16.9) *11.5 (13.7)* | 1,054 (1,096) *1,648 (1,706)* | 0.62 (0.66) |
| 1,000 | 1.81 (1.82) *3.06 (3.09)* | 9.44 (9.59) *8.93 (9)* | 15.5 (15.7) *11.4 (11.6)* | 19.1 (25) *13.9 (16.7)* | 3,615 (3,688) *5,859 (5,914)* | 0.19 (0.22) |

## `loss`

![Loss, drawn for each frame](sweep-plots/loss.svg)

| loss, % | Airtime, × message bytes | p90, s | p99, s | All caught up, s | Frames a message | Busiest node, % of frames |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 1.94 (1.95) *1.84 (1.85)* | 1.11 (1.11) *1.1 (1.11)* | 1.12 (1.12) *1.12 (1.12)* | 0.8 (0.9) *0.9 (0.9)* | 2.09 (2.11) *2.12 (2.18)* | 33.1 (33.4) |
| 5 | 2.03 (2.06) *2.16 (2.18)* | 1.12 (1.12) *1.12 (1.12)* | 5.12 (5.39) *6.73 (6.93)* | 8.5 (11.6) *11.3 (13.2)* | 2.29 (2.38) *2.61 (2.72)* | 31.6 (32.6) |
| 10 | 2.24 (2.28) *2.49 (2.6)* | 2.48 (2.77) *2.24 (2.69)* | 8.47 (8.82) *7.97 (9.09)* | 10.9 (11.3) *11.4 (14.9)* | 2.62 (2.69) *3.09 (3.27)* | 31 (31.7) |
| 20 | 2.94 (3.62) *3.48 (3.66)* | 4.51 (4.64) *4.65 (4.94)* | 11.8 (14.4) *10.5 (12.2)* | 15.3 (21.6) *13 (14.9)* | 3.64 (4.17) *4.82 (5.26)* | 33.9 (41.8) |
| 30 | 4.58 (4.81) *4.96 (5.04)* | 5.42 (5.71) *7.12 (7.3)* | 13 (13.7) *12.8 (13.4)* | 21.9 (23.4) *16.8 (21.9)* | 5.64 (6) *7.65 (8.28)* | 39.6 (42.7) |

- current, at 30, seed 304: **'left' is shown in the end**
- baseline, at 30, seed 304: **'left' is shown in the end**

## `bursty-loss`

![Loss, in bursts of 4 frames](sweep-plots/bursty-loss.svg)

| loss, % | Airtime, × message bytes | p90, s | p99, s | All caught up, s | Frames a message | Busiest node, % of frames |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 2.62 (3.47) *3.33 (3.5)* | 1.12 (1.12) *1.12 (1.12)* | 7.17 (7.71) *6.58 (6.83)* | 9.1 (12.6) *5.1 (11.6)* | 3 (4.04) *3.57 (3.65)* | 39.1 (40.3) |
| 10 | 3.27 (3.5) *3.5 (3.77)* | 2.32 (2.62) *2.03 (2.05)* | 9.47 (10.5) *7.31 (7.8)* | 7.8 (13.4) *10.9 (14.9)* | 3.9 (4.17) *3.98 (3.98)* | 37.1 (38.6) |
| 20 | 4.25 (4.57) *4.38 (4.55)* | 3.92 (4.66) *4.75 (5.38)* | 10.4 (11.5) *10.6 (11.3)* | 14.6 (17.7) *15.8 (23.4)* | 5.12 (5.57) *5.91 (6.41)* | 40.6 (43) |
| 30 | 5.76 (6.4) *5.38 (5.85)* | 5.35 (6.65) *6.75 (7.66)* | 13.4 (14.5) *13.4 (14.4)* | 12.4 (24.1) *22.7 (never)* | 7.76 (7.88) *7.74 (8.76)* | 28.9 (36.4) |

- current, at 30, seed 304: **'left' is shown in the end**
- baseline, at 30, seed 303: **'left' is shown in the end**
- baseline, at 30, seed 305: **the same views; caught_up**

## `burst`

![The length of bursts, at 10% loss](sweep-plots/burst.svg)

| frames lost in a row | Airtime, × message bytes | p90, s | p99, s | All caught up, s | Frames a message | Busiest node, % of frames |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 2.43 (2.46) *2.83 (2.9)* | 2.54 (2.65) *2.14 (2.22)* | 9.61 (10.4) *7.36 (8.66)* | 11.7 (24.4) *15.1 (30.4)* | 2.83 (2.92) *3.39 (3.44)* | 34.8 (35) |
| 8 | 5.23 (5.34) *4.48 (4.96)* | 2.03 (2.07) *1.99 (2.01)* | 9 (9.51) *7.94 (8.49)* | 9.9 (16.5) *11.4 (35.3)* | 6.2 (6.38) *4.83 (5.23)* | 35.8 (36.8) |
| 32 | 8.97 (10.1) *6.45 (7.43)* | 2.02 (2.05) *2.09 (2.11)* | 13.1 (14.1) *14.2 (15)* | 17.3 (20.8) *20.6 (31.9)* | 11.3 (12.6) *6.64 (7.72)* | 23 (27.8) |

## `rate`

![Message rate](sweep-plots/rate.svg)

| messages a second | Airtime, × message bytes | p90, s | p99, s | All caught up, s | Frames a message | Busiest node, % of frames |
| --- | --- | --- | --- | --- | --- | --- |
| 0.05 | 4.91 (5.11) *5.82 (5.92)* | 3.15 (5.98) *2.07 (3.63)* | 28.1 (31.1) *20.4 (20.8)* | 1.4 (15.4) *7.4 (19.9)* | 9.06 (9.31) *11.4 (11.6)* | 49.1 (49.7) |
| 0.2 | 2.63 (2.78) *3.43 (3.49)* | 2.08 (2.13) *2.13 (2.34)* | 26.5 (29.5) *21.2 (21.3)* | 15.7 (16.4) *15.5 (20.1)* | 3.27 (3.5) *5.24 (5.37)* | 43.1 (43.3) |
| 1 | 2.4 (2.48) *2.67 (2.71)* | 2.16 (2.22) *2.15 (2.67)* | 13.3 (15.1) *11.7 (13.2)* | 12.2 (19.5) *16.6 (21.4)* | 3.15 (3.22) *3.67 (3.81)* | 33.8 (35.1) |
| 5 | 2.11 (2.14) *2.39 (2.48)* | 2.1 (2.15) *2.11 (2.15)* | 5.14 (5.3) *6.75 (7.02)* | 8.5 (15.1) *8.9 (12.3)* | 2.28 (2.32) *2.88 (3)* | 28.7 (29.4) |
| 20 | 1.98 (1.98) *2.27 (2.29)* | 2.07 (2.08) *2.09 (2.1)* | 4.14 (4.46) *6.15 (6.47)* | 7 (12.5) *11.6 (17.9)* | 1.91 (1.93) *2.52 (2.57)* | 25.3 (25.8) |

## `overload`

![A minute's overload: 50 phones on a channel of 100 kbit/s](sweep-plots/overload.svg)

| messages a second | Airtime, × message bytes | p90, s | Delivered under load, a second | All caught up, s | Frames a message | Busiest node, % of frames |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 2.06 (2.09) *2.3 (2.33)* | 2.13 (2.16) *2.16 (2.2)* | 9.77 (9.69) *9.76 (9.67)* | 8.9 (12.3) *8.8 (13.6)* | 2.12 (2.13) *2.59 (2.66)* | 28 (28.2) |
| 20 | 1.98 (2) *2.23 (2.28)* | 2.14 (2.15) *2.19 (2.21)* | 19.6 (19.5) *19.5 (19.5)* | 8.1 (9.3) *11.4 (16.5)* | 1.9 (1.97) *2.38 (2.46)* | 26.2 (26.5) |
| 35 | 1.98 (2.01) *2.22 (2.36)* | 2.33 (6.17) *3.68 (11.1)* | 34.1 (32.7) *33.2 (31.1)* | 9.8 (15.9) *17.2 (20.3)* | 1.86 (1.88) *2.19 (2.33)* | 25.9 (26.3) |
| 70 | 1.98 (2.02) *3.44 (4.75)* | 53 (54) *132 (164)* | 35.5 (34.6) *17.7 (17.5)* | 66.4 (67.9) *198 (270)* | 1.76 (1.78) *3.02 (4.17)* | 26.2 (26.5) |
| 140 | 2 (2.04) *4.53 (6.49)* | 152 (157) *455 (587)* | 35.4 (34.4) *4.24 (3.79)* | 180 (180) *465 (612)* | 1.76 (1.8) *3.92 (5.72)* | 25.6 (25.9) |

## `hops`

![Hops, at 1 message a second; airtime and frames are the mean of the cells](sweep-plots/hops.svg)

| cells in a row | Airtime, × message bytes | p90, s | p99, s | All caught up, s | Frames a message | Busiest node, % of frames |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 2.3 (2.83) *2.46 (2.6)* | 3.92 (4.56) *5.02 (5.39)* | 17.9 (19) *17 (18.7)* | 13.9 (16.2) *10.9 (14)* | 2.87 (4.03) *3.4 (3.55)* | 34.4 (34.6) |
| 2 | 3.66 (4.07) *3.72 (3.81)* | 4.93 (5.73) *4.03 (4.82)* | 8.98 (9.68) *8.25 (9.34)* | 2.5 (9.9) *5.5 (11.5)* | 3.95 (4.18) *4.04 (4.15)* | 61.3 (63.5) |
| 4 | 4.46 (4.49) *4.53 (4.58)* | 7.27 (7.84) *6.84 (6.99)* | 12.1 (13.8) *10.6 (11.8)* | 7.8 (13.8) *6.6 (15.2)* | 4.51 (4.75) *4.66 (4.73)* | 61.2 (62.7) |
| 6 | 4.92 (5.11) *4.81 (4.85)* | 10.6 (10.8) *9.63 (10.6)* | 15.3 (16.9) *13.6 (15.6)* | 9.7 (12.5) *8.9 (10.3)* | 5.14 (5.27) *4.86 (4.98)* | 59.7 (62.1) |
| 8 | 5.02 (5.22) *4.91 (4.97)* | 12.9 (13.2) *12 (12.6)* | 16.5 (21.5) *15.5 (17.3)* | 11.4 (12.4) *12.9 (16.4)* | 5.13 (5.43) *4.9 (4.94)* | 58.5 (59.4) |

## `link`

![Link speed](sweep-plots/link.svg)

| kbit/s a phone | Airtime, × message bytes | p90, s | p99, s | All caught up, s | Frames a message | Busiest node, % of frames |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 2.21 (2.27) *2.54 (2.68)* | 2.62 (2.77) *2.68 (2.74)* | 8.51 (9.37) *9.03 (9.33)* | 10.6 (10.9) *9.5 (14.3)* | 2.56 (2.62) *3.2 (3.27)* | 31.3 (31.6) |
| 50 | 2.21 (2.29) *2.53 (2.54)* | 2.45 (2.55) *2.54 (2.96)* | 8.06 (8.83) *8.75 (9.41)* | 9.7 (18.3) *11.6 (16.7)* | 2.55 (2.69) *3.17 (3.19)* | 32 (32.5) |
| 100 | 2.24 (2.28) *2.49 (2.6)* | 2.48 (2.77) *2.24 (2.69)* | 8.47 (8.82) *7.97 (9.09)* | 10.9 (11.3) *11.4 (14.9)* | 2.62 (2.69) *3.09 (3.27)* | 31 (31.7) |
| 1,000 | 2.22 (2.27) *2.53 (2.58)* | 2.39 (2.76) *2.38 (2.52)* | 7.99 (8.23) *8.49 (8.93)* | 11.7 (14.9) *10.5 (16.5)* | 2.59 (2.66) *3.19 (3.37)* | 31.4 (32) |

## `backlog`

![Catch-up: ten phones rejoin twenty](sweep-plots/backlog.svg)

| events behind | All caught up, s | Bytes an event | Busiest node, % of frames |
| --- | --- | --- | --- |
| 20 | 7.1 (8) *12.2 (14.5)* | 612 (699) *442 (545)* | 27.4 (35.1) |
| 200 | 9.9 (13.2) *15.9 (19.1)* | 351 (481) *364 (389)* | 31.9 (60.4) |
| 2,000 | 20.6 (24.8) *46.5 (53.8)* | 264 (290) *340 (352)* | 18 (25.4) |
| 20,000 | 93.8 (101) *552 (659)* | 248 (255) *415 (430)* | 17 (18.2) |

## `slow-backlog`

![Catch-up of 2,000 events on slow links](sweep-plots/slow-backlog.svg)

| kbit/s a phone | All caught up, s | Bytes an event | Busiest node, % of frames |
| --- | --- | --- | --- |
| 20 | 62.1 (125) *171 (236)* | 412 (663) *762 (874)* | 14.6 (29.1) |
| 50 | 25.2 (33) *66.2 (107)* | 328 (341) *433 (477)* | 13.7 (20.9) |
| 100 | 20.6 (24.8) *46.5 (53.8)* | 264 (290) *340 (352)* | 18 (25.4) |

## `difference`

![Two phones find and mend a difference of 10 scattered events](sweep-plots/difference.svg)

| events held | All caught up, s | Bytes | Bytes of digests, names and requests |
| --- | --- | --- | --- |
| 2,000 | 13.8 (23.8) *34.9 (51.5)* | 4,956 (5,513) *6,365 (11,202)* | 655 (705) *2,250 (6,225)* |
| 20,000 | 13.8 (23.9) *20.2 (35.4)* | 5,028 (5,338) *7,300 (8,233)* | 666 (856) *3,304 (4,129)* |
| 200,000 | 14.5 (23.8) *30.1 (159)* | 5,154 (5,572) *10,291 (34,310)* | 641 (856) *5,788 (22,807)* |

## `scattered`

![Two phones that hold 20,000 events mend a scattered difference](sweep-plots/scattered.svg)

| events that one lacks | All caught up, s | Bytes | Bytes of digests, names and requests |
| --- | --- | --- | --- |
| 30 | 13.9 (24.2) *27.7 (226)* | 10,677 (11,708) *19,666 (42,857)* | 1,170 (1,214) *9,365 (25,660)* |
| 100 | 19.4 (40.3) *38.2 (75.1)* | 33,022 (35,204) *55,155 (64,122)* | 4,522 (6,690) *23,449 (30,829)* |
| 1,000 | 37.5 (48.9) *153 (184)* | 246,299 (254,750) *375,405 (398,126)* | 40,209 (41,764) *86,556 (103,900)* |
