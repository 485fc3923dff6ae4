# Holding backfill back for latecomers

**The problem.** [Latecomers wait too long](bugs/kb20-latecomers-among-strangers.md) for the newest talk, and backfill takes most of the air meanwhile.

**What was tried,** on `late-arrival` with its own seed, one run each. The limits are 25 s and 75 s for the newest talk, and 10 s for new talk.

| Change | Newest talk, p90 | The last | New talk, p90 |
| --- | --- | --- | --- |
| None | 31 s | 144 s | 14.9 s |
| What a user awaits aims at twice the queue | 35 s | 99 s | 5.3 s |
| At most four events of backfill on order in a full crowd | 54 s | 85 s | 2.5 s |
| Backfill aims at 0.3 of the queue | 54 s | 115 s | 3.3 s |

The median stayed at 18 to 19 s in all four. None was kept: none meets the limit, and one run cannot tell a gain from a new draw. All three may help new talk, which is worth more seeds.

**Why that is not enough.** In `overnight`, phones gained 48,000 events in four minutes, for about 30 MB of events on the air. So each crossed about four hops. At one phone a second and 40 kB each, the pages alone then need about all that the hall carried, 200 kB a second.
A latecomer has to reach a holder of its room in fewer hops, for example by dialling one. That was not tried.
The slowest phone of `late-arrival` kept a parent whose way up was jammed for 150 s, and got a whole room in 30 s from another peer.
