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
