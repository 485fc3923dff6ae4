# The scenarios after the fixes

The 30 scenarios other than the Summits were simulated at `168abfab`, once on each of five new seeds, and judged by a referee that shares no code with Harbor.
**No run lost a message, and every run ended with the same views.** Of the 150, 133 kept every promise, and 17 missed a limit on time or traffic ([K3](bugs/k3-scenarios-left-out-of-ci.md)).

These 21 held on all five seeds: `corridor`, `crowd`, `crowd-both`, `crowd-links`, `crowd-wifi`, `custody`, `faults`, `forty`, `gateways`, `guest-wifi`, `hostile`, `mule`, `newcomers`, `pockets`, `rejoin`, `room`, `small-frames`, `tiny`, `wifi-filtered`, `wifi-slow`, `wrong-clocks`.

| Scenario | 9301 | 9302 | 9303 | 9304 | 9305 |
| --- | --- | --- | --- | --- | --- |
| `changeover` | held | held | held | held | room first1: 78% in time |
| `crowd-quiet` | held | held | held | held | traffic 3.26×, not 3× |
| `hall` | held | held | held | held | traffic 3.15×, not 3× |
| `keynote` | held | held | held | held | traffic 3.85×, not 3× |
| `keynote-hall` | caught up after 60.1 s, not 45 s; traffic 5.23×, not 3× | caught up after 59.6 s, not 45 s; traffic 3.67×, not 3× | caught up after 52.4 s, not 45 s; traffic 4.28×, not 3× | caught up after 56.7 s, not 45 s; traffic 4.99×, not 3× | caught up after 60.8 s, not 45 s; traffic 4.68×, not 3× |
| `keynote-narrow` | held | caught up after 62.0 s, not 60 s; traffic 3.16×, not 3× | held | held | held |
| `packed` | held | held | held | caught up after 157.7 s, not 150 s | held |
| `real-phones` | caught up after 113.0 s, not 90 s | caught up after 163.9 s, not 90 s | caught up after 143.7 s, not 90 s | caught up after 172.3 s, not 90 s | caught up after 136.9 s, not 90 s |
| `rejoin-bridge` | held | held | held | held | caught up after 90.0 s, not 90 s |

On seed 9305, `crowd-quiet` sent as much at `6803a93`. But `keynote` kept its limit there, and exceeded it at `8e0f318d`. Which change did that, or whether it is chance, was not traced.

The Summits ran on their usual seed in `SummitRadiosIT` and `SummitIT`. `summit-floor` caught up after 72.8 s, where 45 s are allowed. `summit-links` also ran on seed 9301: it lost nothing, ended with the same views, and caught up after 298.5 s, where 240 s are allowed. `summit-10k` was not run, and no scenario was run as processes at this commit.
