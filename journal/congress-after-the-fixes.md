# `congress` after the fixes

It was simulated once, on the new seed 9101, with phones that hold only their own rooms. The build ended with "Flood through no peer that the last flood has reached", so it lacks the later fixes to sync.
The run took 76 minutes of processor time. The lab's checker and the referee agree on it.

Nothing was lost or left undelivered, and all views were equal at the end. Three checks broke:

| Check | Result |
| --- | --- |
| No refusal without cause | One phone's join, at 91 s, was refused as "still catching up" 120 s later |
| Waits | Two rooms of one hall got 79% and 85% of their messages in time, for a limit of 90%. The refused join was to one of them |
| The newest talk | Half of 320 latecomers had it in 12.9 s, and the last in 131.4 s, for a limit of 90 |

The venue caught up in 129.9 s. None of the three misses has been traced, and no test shows them. To start with: the phone is `h14q15`, and the rooms are `h14session2` and `h14session5`.

## A second run

Seed 9401 ran on a later build, with the fix for [RG18](bugs/rg18-a-parent-at-the-edge-of-range.md) and an early version of [KB41's patch](bugs/kb41-few-phones-miss-ten-seconds.md). It took 125 minutes of processor time, and only the lab's checker judged it.
No check of loss, delivery or equal views broke, but it was worse than the first. Whether the seed or the code made it so is not known.

| Check | Result |
| --- | --- |
| A window is whole | `h15q1` lacked 40 messages of `h15session2` |
| No refusal without cause | Step 111002 was refused |
| Waits | 20 checks missed. One room got only 66% of its messages in time |
| The newest talk | The p90 was 35.6 s, for a limit of 30, and the last took 335.6 s, for a limit of 90 |
| Catching up | It took 188.2 s, for a limit of 180 |
