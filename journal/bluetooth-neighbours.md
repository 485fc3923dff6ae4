# Whom a phone connects to over Bluetooth

A radio holds about seven connections. A dial takes seconds and often fails. Each new connection costs routes and a reconciliation.
Yet a crowd must stay one mesh, two crowds that meet must merge, and a newcomer must get in.

**No figure here is from a real radio.** They come from `CrowdTest`: the shipping `Replica` and `Bluetooth` on a virtual clock, over `ModelRadio`, whose
numbers are guesses. It reaches 30 m, sends 100 kbit/s, and takes 100 ms a hop. A dial takes 1 to 4 s, and three in ten fail or hang. Addresses rotate.
A third of the phones have only GATT. Radios do not disturb one another, which flatters every policy, and broadcast most.
The lab's scenarios could not be used, since their pairs are fixed in the file.

`ModelRadio` has since given way to the lab's floors, and phones that broadcast keep fewer connections: see [the link code in the lab](link-code-in-the-lab.md).

## Four policies

All keep six neighbours at most, so the seventh place is always free. A caller is let in, and another neighbour is given up.

- **Strongest.** Dial the strongest signals, up to four neighbours, and then stay.
- **Turns.** Dial at random, up to four, and once more every two minutes.
- **Rank.** Every pair of phones has a hash. Keep to the three best in sight.
- **Names.** Dial at random, up to four. Each mesh advertises a name, the lowest number among its phones, and dials any other name that it sights.
  One turn in ten minutes.

100 phones, a message a second, and the range over seeds 701 to 705. The code is at dd64c6a7: `-Dpolicy=strongest`, `blind` (with `-Dturn=120000`), `rank` or `names`.

| | Strongest | Turns | Rank | **Names** |
| --- | --- | --- | --- | --- |
| *80 in a hall; every 6 s one vanishes and one comes; 10 minutes* | | | | |
| Seconds in which anyone was cut off | 1–24 | 0–15 | 0–1 | 0–3 |
| New connections | 588–623 | 690–755 | 789–845 | 572–605 |
| A newcomer's wait for the mesh, p90, s | 8–12 | 9–11 | 6–7 | 7–11 |
| Its longest wait, s | 28 | 38 | 33 | 22 |
| Messages, p90, s | 1.2–1.6 | 0.7–0.8 | 0.7–0.8 | 0.7–0.8 |
| Messages, p99, s | 5.9–9.0 | 5.2–6.4 | 3.8–5.7 | 4.5–7.7 |
| *Two crowds of 50 mingle* | | | | |
| One mesh after, s | 4–22 | 5–11 | 2–3 | 4–6 |
| New connections in 2 minutes | 9–27 | 61–77 | 150–192 | 24–38 |
| *Two halls 24 m apart* | | | | |
| Runs that merged within 5 minutes | 0 of 5 | 1 of 5 | 3 of 5 | 5 of 5, in 4–19 s |
| *30 walk along a concourse of 160 m; 5 minutes* | | | | |
| The largest mesh, at its smallest | 60–99 | 96–99 | 97–99 | 93–99 |
| New connections | 632–759 | 475–586 | 817–898 | 434–550 |
| Messages, p90, s | 1.9–2.9 | 1.5–1.8 | 1.6–1.7 | 1.5–1.8 |
| *At rest* | | | | |
| New connections in 2 minutes | 9–21 | 56–83 | 40–66 | 19–29 |

**Names won** because it alone always merges across a gap. There, few phones reach the other crowd, and weakly, and a blind choice hardly ever falls on them.
It also makes few connections, since it dials when there is a reason. Rank is a little quicker for newcomers, and needs no leader, but rewires a whole crowd
when another comes. The strongest signals are the nearest phones, so paths are long and talk takes twice the time.

With Names every message reached every phone in every run. Its price is a greeting of 19 bytes every 5 s on each connection, which is also the sign of life.

## More about Names

| The hall with arrivals | Messages p90, s | p99, s | p99 among those there for a minute, s | MB sent |
| --- | --- | --- | --- | --- |
| As above | 0.7–0.8 | 4.5–7.7 | 2.2–2.6 | 16–17 |
| Half the phones also broadcast | 0.5–0.6 | 3.0–7.5 | 0.7–1.0 | 22–25 |
| 1 s a hop (seeds 701 to 703) | 4.6–5.2 | 17–21 | 11 | 16 |

- **The slowest messages are to or from newcomers.** The worst took 92 s, or 205 s at 1 s a hop. A newcomer has all earlier talk after 16 to 27 s (p90), and 108 s at worst.
  It has a connection after 22 s at worst, so most of that tail is sync's. Why was not looked into.
- **Who is cut off.** In the one run that was traced (24 s, seed 1, half broadcasting), it was two newcomers who lost their only connection. Before lone phones were dialled (below), that run had 43 s.
- **Three neighbours instead of four** (seeds 1 to 3) made 22% fewer connections and sent 6% less, but left someone cut off for 4 to 11 s instead of 0 to 2.

## Wrong guesses

- *Churn is what costs.* Rank makes 40% more connections and sends about the same bytes. With a history this short a connection is cheap. A long history was not tried.
- *A phone that is alone need not be dialled, since it dials.* But then one whose scan finds nothing never gets in. Now it counts as a mesh of one after 10 s.
  It got into a full crowd within 18 s.
- *Turns shorten the paths that walking has stretched.* Without any, the concourse's p90 was the same (1.6 to 1.8 s). They stay only because names can be forged.

## Open: a concourse can split for a moment

In 2 of 20 seeds (2 and 20) the concourse's mesh falls in two, and the test of seed 2, which had passed by its draw, is marked as expected to fail. The other 18 keep 96 phones or more.
Both splits come 36 s after the walkers set off, and last 3 s. About 20 connections across one line dwindle to none in half a minute, while 56 and 141 pairs are still in range across it.
A phone dials for its own count of neighbours, or for a mesh of another name, so nothing notices a cut that is only growing thin. That would take a new reason to dial.

| Tried, on 56 seeds | Splits | Connections in 5 minutes |
| --- | --- | --- |
| As it is | 3 | about 570 |
| The connection towards the leader is replaced when its peer walks away | 3 | about 600 |
| The same, by a phone that has the leader's latest beat | 2 | about 590 |
| Every connection whose peer walks away is replaced by a far one ([patch](bluetooth-neighbours-far-replacements.patch)) | 0 | about 1,000 |

The third passes seed 2, but shows no gain, so to take it would be to choose a draw. The fourth seems to work, since only long links cross the thin place. It nearly doubles the dialling to save 3 s, and has not been tried on any other floor.
