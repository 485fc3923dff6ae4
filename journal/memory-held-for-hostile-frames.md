# Memory held for hostile frames

`FrameFuzzTest` failed with 14.4 MB held after a crowd's listings, against a limit of 14.0 MB.

The first guess was the store, whose indexes and caches had just moved into memory. That was wrong:
its classes do not show in the growth between class histograms taken before and after the crowd. A
heap dump, summed by the field that holds each object, named these:

| Holder | Bytes | Why |
| --- | --- | --- |
| The steps of `Itinerary` | 2.3 MB | One question walks a whole chain, at an object for each step |
| The mentions of `Outbox` | 1.8 MB | Partly the tables of emptied sets, which no limit counted |
| `Offers` | 0.75 MB | Nearly all of it the tables of emptied maps |
| The test's own queue of weak references | 2.2 MB | Its array outlives `clear`. This is left as it is |

Steps now lie in two arrays that shrink with the stack, at about 9 bytes each in place of 30. An
emptied set of mentions or map of offers is dropped. Together these bring the figure to 11.9 MB, the
nearest that any kind of item comes to its limit. They were not measured apart: by the count of
steps, the arrays give about 1.6 MB and the tables the other 0.9 MB.

Not pushing a need that is already on the stack would save more. It was not tried, since rooms take
turns by steps, so it would change the order of an honest tour.
