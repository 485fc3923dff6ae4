# Joins that never arrived

When simulated phones start with only their own rooms, some ended with a member too few: 4 views in a congress of 300, and 5 in `late-arrival` (seed 7101). One window never closed.
It could have been backfill that was still under way. A trace of those phones showed that it was not: the same join came again and again, and was dropped each time as an orphan.

A sweep for up to eight events did not ask the keeper to name their needs, since a member nearly always has those. An event of an unknown device then waits while its *sender* is asked
for the enrolment. But a relay stores nothing that it passes on, so it has no answer. The lab hid this while every phone started with every enrolment.

| Option | |
| --- | --- |
| Always ask for needs | The simplest rule. It adds names to every small repair and changes every seeded run. Not measured |
| Pass `WhoIs` on towards the keeper | A second kind of forwarded question. Not built |
| **Ask for needs after a round has lost an event that may have been an orphan** | Chosen: other rounds stay as they are. The first round is wasted, which costs 10 s, or 90 s with three orphans or more |

| One run each, own rooms only | Before | After |
| --- | --- | --- |
| Congress of 300: unequal views | 4 | 0 |
| Its catch-up after the internet's return | never | 8.4 s |
| `late-arrival`: unequal views | 5 | 0 |
| Its newest talk, p90 (limit 25 s) | 104 s | 118 s |
| Its Bluetooth p90 (limit 10 s) | 38 s | 132 s |
| Its posts refused as "still catching up" | 1 | 7 |

**With that start, `late-arrival` is far outside its limits both before and after,** and on this seed it is worse after. Whether that is the change or the draw was not measured.
`LostOrphanTest` has the single event through one stranger.
