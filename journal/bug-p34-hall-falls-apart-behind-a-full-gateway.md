# P34. On guest Wi-Fi, a hall whose only gateway is full can fall into islands for minutes

- **Status:** open
- **Test:** none yet; the outside check's "a path is used" shows it on some runs with `--lan guest`
- **Cost:** none measured
- **Known issue:** on Wi-Fi with neither multicast nor broadcast, while a hall's only gateway has a full disk, its phones can need two or three minutes to reach each other. Nothing is lost. Make room on the gateway, or give the hall a second one.

**How it showed.** In the outside check, with seed 4405. A gateway was wiped, and 12 s later was full for three minutes. Half the deliveries between its hall's phones took over 95 s, and the slowest 154 s.
One phone's messages did not leave it for 131 s, though it showed each of them to its user within 0.3 s, so it was not short of processor time. In seed 4402 the same fault left the median at 0.1 s.

**Cause.** Not proved. Since [P5](bug-p5-y7-full-neighbour-is-relied-on.md), phones search for each other beside a full gateway. That search slows to a probe every 8 s, and further once a phone has any peer. Here half the addresses were in another hall, and phones walked in and out.
`FailingNeighbourTest` has six phones that stay in one hall.

**Fix.** None yet.
