# Judging the waits of real processes

**The problem.** `ProcessesIT` took a p90 from under 50 waits on links that lose a tenth of their frames. One message that is lost twice, with the three that wait behind it, decided the figure. It failed about one build in 30 ([KB41](bugs/kb41-few-phones-miss-ten-seconds.md)).
Its single catch-up was over 20 s in 5 of 1,000 simulated seeds, and `tiny`'s in 2 of 1,000. Tests with deadlines also failed when the rest of the suite filled every core, although they had the highest priority.

## The options

| Option | Verdict |
| --- | --- |
| Ten times as much talk in one run | It dilutes the power cut, which is what makes the tail. Not built |
| Ten halls in one scenario | About 300 s of processor in place of 1,100, but the machine that loses its power would start 20 phones at once, which is another story. Not built |
| A fixed pattern of losses | It would no longer try the runs of losses at all |
| **Ten runs of the same story, pooled** | Built, as `ProcessWaitsIT`. The limits are still 10 s and 20 s |

Each run has a seed of its own, and must keep every promise but the two about time. It must also catch up by its end, which is 30 s. The pool must have a p90 of at most 10 s, and nine of its ten catch-ups must take at most 20 s.

**Is that as strict?** For the waits, a system whose true p90 is over 10 s now fails more surely, and one whose p90 is under it passes more surely. For the catch-up, let a run miss with the chance p. The old test passed with 1 - p, and the new one passes with (1 - p)^10 + 10p(1 - p)^9.
So the limit on catching up is weaker for a rare miss, which may now take up to 30 s in one run of ten, and stricter for a common one. They are equal near p = 2.5%. At 10% the new test passes 74% of builds and the old one 90%. At 0.5% they pass 99.9% and 99.5%.

## Cores of their own

`suite/` starts the classes that are marked `deadlines` first, and pins each to processors that no other job is given. On a small machine they therefore run alone. The price is that a job which starts meanwhile keeps the smaller set of processors until it ends.

## What failed

- **The first sizing was far too small.** A run with the power cut has 12 JVMs, and takes about 110 s of processor. Ten of them, each started as soon as the last was up, filled four cores. The p90 was still 5.1 s of 355 waits, but three catch-ups took 19.8 to 20.7 s.
- Starts 35 s apart on three cores were worse, while the machine's host also withheld a fifth of the processor. In three runs a restarted phone did not answer for 40 s, and the run ended first. The lab said each time that it had not kept up. The class now has eight cores.
- Running the labs with the quick compiler alone saved only about a seventh: 19 minutes of processor in place of 22.
- The guard on the number of waits was first set from the journal's "about 50" for each run. The true number is about 35.
