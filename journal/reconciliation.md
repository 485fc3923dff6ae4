# Finding a difference

Two nodes must learn which events either lacks. The difference may be 2,000 events that lie together, after a split, or ten that lie anywhere among 200,000.
A round trip takes 2 s, a frame holds 244 bytes, one in ten is lost, and forty may be listening who lack nearly the same.

## Ranges first

What a node misses while it is away lies together in time. Naming 2,000 events takes 8 kB beside their 350 kB, each frame of names is useful alone, and it
serves every listener. A rateless sketch of the same difference would take about 40 kB, and yields nothing until nearly all of it has come, which is bad
for a short meeting. So ranges were built. They are slow for a few scattered events: three round trips, each after a turn.

## The options

| Design | How it works | Commits |
| --- | --- | --- |
| Ranges alone | Digests of ever smaller ranges, then listings | Part of every design. Measured with `brief` never set in `Inquiry`, and with no `Aftermath` |
| **With power sums** | One frame of up to 56 sums, 4 bytes each, for up to 36 differences. Anything larger goes by ranges | `76cf6d5`, kept |
| With an IBLT | In place of the sums, a rateless IBLT (Yang, Gilad and Alizadeh, 2024), for up to an eighth of what is held and about 2,500 events | `d982452`, removed in `2ba3ccd` |
| IBLT first | The same for dense differences too. Ranges serve only beyond 2,500, or when a stream fails | `d982452`, with `symbolsWorthSending` at its most, and every new inquiry `brief` |
| With sums in drawers | The sums are kept in 64 drawers, by the hints' first bits. Up to 2,000 differences are cut into frames of about 32, and each frame stands alone | `2535b7a`, removed in `d4e0bf2`, and brought back in `3bd42ee` |

The IBLT was given what we could think of. A symbol is 7 bytes: a hint and a checksum, and no count. The table is kept up to date as events come. A speaker has one stream, of a
snapshot, for all listeners. Its first burst is sized from the counts, so it seldom needs a second round trip. Listeners peel whatever arrives, and ask for lost symbols and for more.
A stream names an asker and deputies, as listings do. It took 1.68 symbols for each of 10 differences, 1.46 for 100 and 1.38 for 1,000, as the paper says.

## The figures

All are simulated, on top of `ba95667`. A cell is the median of five seeds (and the worst): 301 to 305 for the sweeps `difference`, `scattered` and `backlog`, and 1 to 5 for the scenarios.
Bytes and frames count from the meeting until all have caught up. "Finding" is digests, sketches, names and requests. "Busiest" is one node's share of the frames.
CPU is the whole run's, on a busy machine, and shows only that no design costs much. The baseline's figures are from [the sweeps](sweep-plots.md) and [its own page](baseline.md).

| Difference (and the baseline) | Design | Caught up, s | Finding, kB | All, kB | Frames | Busiest, % | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 among 2,000 (*34.9 s, 2.3 kB*) | ranges alone | 17.9 (21.4) | 2.9 (3.8) | 8.6 | 58 | 59 | 4 |
| | **with power sums** | 10.5 (14.9) | 0.82 (0.87) | 4.6 | 28 | 71 | 4 |
| | with an IBLT | 10.5 (14.9) | 0.86 (1.3) | 5.0 | 28 | 71 | 5 |
| | with sums in drawers | 10.5 (14.9) | 0.83 (0.88) | 4.6 | 28 | 71 | 4 |
| 10 among 20,000 (*20.2 s, 3.3 kB*) | ranges alone | 18.5 (23.4) | 3.6 (4.2) | 8.7 | 59 | 59 | 11 |
| | **with power sums** | 12.4 (16.5) | 0.84 (0.88) | 4.6 | 29 | 71 | 11 |
| | with an IBLT | 12.4 (16.5) | 1.3 (1.3) | 4.9 | 29 | 68 | 11 |
| | with sums in drawers | 12.4 (16.5) | 0.84 (0.89) | 4.6 | 29 | 71 | 10 |
| 10 among 200,000, 3 seeds (*30.1 s, 5.8 kB*) | ranges alone | 16.4 (20.7) | 4.0 (5.1) | 9.6 | 68 | 59 | 45 |
| | **with power sums** | 10.3 (14.9) | 0.64 (0.70) | 5.0 | 29 | 76 | 46 |
| | with an IBLT | 10.3 (14.9) | 0.89 (0.91) | 5.2 | 29 | 76 | 45 |
| | with sums in drawers | 10.3 (14.9) | 0.65 (0.71) | 5.0 | 29 | 76 | 52 |
| 100 among 20,000 (*38.2 s, 23 kB*) | ranges alone | 26.9 (31.3) | 21.4 (29.0) | 57.3 | 292 | 69 | 10 |
| | **with power sums** | 30.6 (32.0) | 23.1 (29.5) | 57.8 | 278 | 67 | 10 |
| | with an IBLT | 12.8 (16.9) | 4.3 (4.9) | 31.0 | 133 | 88 | 12 |
| | with sums in drawers | 14.3 (17.4) | 4.5 (4.7) | 32.2 | 141 | 85 | 11 |
| 1,000 among 20,000 (*153 s, 87 kB*) | ranges alone | 75.8 (90.2) | 106 (132) | 388 | 1,745 | 81 | 13 |
| | **with power sums** | 69.1 (75.0) | 139 (143) | 417 | 1,872 | 78 | 13 |
| | with an IBLT | 30.7 (36.8) | 46.9 (49.6) | 283 | 1,156 | 85 | 14 |
| | with sums in drawers | 35.5 (43.0) | 29.8 (35.9) | 266 | 1,099 | 89 | 13 |
| 1,000 among 200,000, 1 seed | ranges alone | 71.9 | 106 | 394 | 1,783 | 82 | 48 |
| | **with power sums** | 79.2 | 110 | 409 | 1,880 | 81 | 52 |
| | with an IBLT | 30.1 | 46.8 | 284 | 1,150 | 85 | 51 |
| `backlog`, 20 (*14.2 s*) | ranges alone | 9.3 (10.6) | 1.7 (2.9) | 9.6 | 100 | 31 | 4 |
| | **with power sums** | 10.2 (11.4) | 2.1 (2.7) | 10.8 | 109 | 26 | 4 |
| | with an IBLT | 10.0 (11.4) | 3.1 (3.6) | 11.8 | 113 | 27 | 4 |
| | with sums in drawers | 10.2 (11.4) | 2.1 (2.7) | 10.8 | 109 | 26 | 4 |
| `backlog`, 200 (*15.8 s*) | ranges alone | 9.9 (14.1) | 3.6 (4.4) | 58.6 | 296 | 41 | 5 |
| | **with power sums** | 11.0 (13.7) | 3.7 (6.2) | 59.2 | 296 | 41 | 5 |
| | with an IBLT | 11.0 (13.7) | 3.8 (6.4) | 59.4 | 296 | 41 | 5 |
| | IBLT first | 14.3 (15.4) | 12.7 (14.2) | 68.4 | 339 | 53 | 5 |
| | with sums in drawers | 11.0 (13.7) | 3.7 (6.2) | 59.2 | 296 | 41 | 5 |
| `backlog`, 2,000 (*46.5 s*) | ranges alone | 18.4 (27.5) | 28.9 (33.6) | 550 | 2,305 | 17 | 12 |
| | **with power sums** | 25.2 (33.6) | 33.6 (36.5) | 576 | 2,441 | 19 | 12 |
| | with an IBLT | 24.8 (33.8) | 35.2 (38.5) | 577 | 2,443 | 19 | 12 |
| | IBLT first | 17.0 (54.4) | 83.7 (112) | 596 | 2,483 | 17 | 12 |
| | with sums in drawers | 25.2 (33.6) | 33.6 (36.5) | 576 | 2,441 | 19 | 13 |
| `backlog`, 20,000, 1 seed (*552 s*) | ranges alone | 174 | 569 | 5,873 | 24,640 | 27 | 45 |
| | **with power sums** | 131 | 447 | 5,836 | 24,277 | 20 | 53 |
| | with an IBLT | 130 | 448 | 5,836 | 24,273 | 20 | 53 |
| `rejoin` (*34 s*) | ranges alone | 33.8 (74.0) | 69.9 (100) | 771 | 3,956 | 15 | 26 |
| | **with power sums** | 29.4 (76.0) | 67.7 (91.2) | 766 | 3,837 | 16 | 25 |
| | with an IBLT | 28.3 (75.3) | 69.7 (96.6) | 769 | 3,655 | 17 | 28 |
| | IBLT first | 49.7 (67.0) | 268 (428) | 1,214 | 5,981 | 21 | 31 |
| | with sums in drawers | 29.4 (81.8) | 67.7 (91.1) | 765 | 3,837 | 16 | 26 |
| `rejoin-bridge` (*93 s*) | ranges alone | 82.8 (90.1) | 162 (210) | 1,625 | 7,273 | 84 | 25 |
| | **with power sums** | 82.5 (86.6) | 164 (179) | 1,618 | 7,221 | 84 | 26 |
| | with an IBLT | 81.1 (90.4) | 171 (174) | 1,618 | 7,206 | 83 | 28 |
| | IBLT first | 89.2 (94.7) | 292 (378) | 1,713 | 8,219 | 80 | 24 |
| | with sums in drawers | 84.1 (86.6) | 165 (179) | 1,625 | 7,271 | 84 | 26 |

| | Power sums | IBLT | Sums in drawers |
| --- | --- | --- | --- |
| To sketch 200,000 events, once | 160 ms | 52 ms | as power sums |
| To find 10 differences | 0.13 ms | 0.02 ms | as power sums |
| To find 1,000 | cannot | 0.7 ms | 32 frames of 0.7 ms |
| Memory | 224 bytes | 32 kB, and as much for each stream sent or heard | 14 kB |
| Lines of code, beside today's | | 168 more | 70 more |
| `StrangerTest` | passes | 2 of 25 fail | passes |

## What they show

- **Ten differences.** Any sketch saves 6 or 7 s, half the frames, and most of the finding. Its cost does not grow with what is held; that of ranges does, slowly. `FindingCostTest` holds us to it:
  361 bytes among 2,000, and 369 among 200,000. With ranges alone that test fails.
- **100 or 1,000, scattered.** This was the weak spot: ranges end up listing much of the history. The IBLT takes less than half the time, and a fifth to a third of the bytes for finding.
- **A split.** A listing takes 4 bytes an event, and an IBLT about 12. With the IBLT first, `rejoin` broke a promise on four seeds of five. The first guess about that was right.
  Where ranges take the dense cases, the designs are alike. Seed 5 of `rejoin` took over 70 s with all four of them, so its cause lies elsewhere.
- **Wrong guess:** that a difference of many frames needs a rateless code. Drawers take a tenth or a sixth longer than the IBLT, since a lost frame waits for the next round. But they need
  no snapshot, no state in the listener and no new item, and small differences go as they do today.
- **Waste.** Two phones that meet ask each other, and both answer in full. So 1,000 differences took about twice the symbols that they need, and 20,000 events more than one listing.

## The choice

Ranges and power sums stay, and since `3bd42ee` the sums are kept in drawers. The IBLT wins only on scattered differences of middle size, which none of the scenarios above is about, and it did not hold everywhere.
`rejoin-bridge` took 90.4 s on one seed. Under a false hub, two cases of `StrangerTest` ended with a message not yet shown as having left; we did not find out why.
It is also the only design in which frames depend on each other, so that one forged symbol spoils a whole stream. No attack was aimed at that.

Drawers are the better way to mend the weak spot, and were taken once they had been through the fuzzer and the scenarios. A question of 20 bytes can draw 64 frames from the reserve.
One attack on them worked, and is mended: a sketch of no drawer at all matched everyone, and ended any inquiry. The slow seed of `rejoin` did not recur on 48 seeds of the later code.
