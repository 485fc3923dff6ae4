# The lab learns the congress

**The problem.** The larger target has phones that were off all night, rooms that are only followed, and a check of how soon a latecomer sees the newest talk.
The lab refused the check, and ignored the other keys in silence. Sync was also judged by tables that were put together by hand, mostly from one seed.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The disk of a phone with `off_since` | Make the set-up anew for each time; copy its store while it is being made; replay a prefix of its events | Replay, into one store that grows from each such time to the next. Nothing is signed twice, and a SQLite store is copied only while it is closed |
| A step of the set-up by a phone that is off by then | Skip it; do it; refuse the file | Refuse. Skipped, it would break "every step is answered". Done, the phone would start without an event of its own |
| A followed room, which Harbor does not have | Readers stay outside; readers join | They join, and posting needs level 50. So the product itself refuses a reader's message, and the cost of 12,000 joins shows in the figures |
| `shown` lines for the set-up | Only on fresh nodes, as before; on whoever did not hold the message as a member | The second, since `recent` times a phone that joins a room whose past it only carried |
| The table | A Java command; a script that starts each build's own jar | The script, `scripts/table`. It must build other commits and make scenarios, and each run needs a JVM of its own anyway. This tree's checker judges both sides, so an older build can run a scenario whose checks it does not know. One that does not know `off_since` is marked as unable, since it would give figures of another scenario |

A gap becomes a `window` line in one place, `Screen.showsWholeFrom`. No machine calls it yet.

## The checker against the referee

They print the same figures, and count the same broken promises, on all four runs below, on a doctored record for each of the six new promises, and on 100 stories with a backlog whose
windows, sightings and `off_since` are altered at random. The referee needs 95 s for `congress-wing`.

## Today's figures

Simulated on seed 1, one run each, before talk left the chain. All four collapse, as expected: every phone wants every room, so a latecomer's catch-up fills the air.

| | `late-arrival` | `overnight` | `small-rooms` | `congress-wing` |
| --- | --- | --- | --- | --- |
| The newest 50, p50 | 253 s | 158 s | 136 s | 153 s |
| The newest 50, p90 (its limit) | never (25 s) | never (25 s) | 230 s (45 s) | 257 s (30 s) |
| Bluetooth, p50 | 47 s | 207 s | 2.4 s, later 8.7 s | 0.45 s |
| Bluetooth, p90 | never | never | 10.3 s, later 25 s | 15.8 s |
| Caught up | never | never | never | never |
| Confirmed messages missing from their room's first final view | 120 | 156 | 33 | 5 |
| Final views that differ | 179 | 359 | 115 | 9 |
| Steps refused without cause | 9 | 0 | 5 | 5 |
| The simulator's processor time | 699 s | 455 s | 242 s | 901 s |

"Never" means not by the end of the run. The five were not run as processes, which would need a core for every few phones in such a catch-up. `MorningIT` runs five phones
with the same keys that way.
