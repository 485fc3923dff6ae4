# A joiner's first sweep waited 90 s for an enrolment that it had given up

- **Found by:** `BusyVenueTest.soItDoesWhateverTheSeed`, on seeds 205 and 228 of 299
- **Test:** `LostOrphanTest.anEnrolmentThatFailsToComeIsSoonAskedForAgain` and `soIsOneThatAPageNamed`
- **Cost:** a round that has lost an event, and waits for nothing but orphans, ends after 3 s and is repeated. Its air in a crowd was not measured

**How it showed.** A phone that had joined a room while it was cut off caught up after 108 s, for a limit of 30.

## The cause

The room's newest page came through a relay, but for one author's enrolment, for which the relay answered `Lack`. That author's eight or ten events became orphans.
`FetchJob` waits for whatever is at hand, and orphans are kept for 90 s. It asked the relay who had signed them (`WhoIs`), but a relay answers that only from its store, and stores nothing that it passes on.
Nobody ordered the enrolment again. [pl2](bugs/pl2-orphans-block-their-own-fetch.md) had mended this only for a source that holds the enrolment. Neither stall was a wait for a holder or a backfill turn.

| | Seed 205, `p8` | Seed 228, `p1` |
| --- | --- | --- |
| The page is answered | 175.4 s | 176.7 s |
| `Lack` for the enrolment | 175.7 s | 193.4 s |
| The first sweep begins | 178.0 s | 179.0 s |
| Its orphans lapse, and it fails | 269.1 s | 269.6 s |
| The next sweep is settled | 272.6 s | 273.0 s |

The enrolment was lost in two ways. Pages of different rooms name the same enrolments, so both take several joiners at once.

- **Seed 205.** A relay remembers one source for each hint, the latest. `p12` passed `p8` its page, and then passed on another's page that had come *through* `p8` and named the same enrolment. When `p8` asked, the only source was the asker.
- **Seed 228.** `p15` had the enrolment in its `RelayCache`, where `p1` shared a bit with `p4`, which had been given it. So it dropped the copy and asked `p2` again. `p2` held it, took the second request for a sign of a twin, and asked its own source. The pieces came in 0.3 s, but `Reassembler` discards pieces of a held event. So the order stayed open for 16 s, and ended in `Lack`. **This is a second bug.**

## The fix

1. A job that has missed something, and has waited 3 s for nothing but three orphans or more, counts them as missed. They stay at hand, so they are not fetched twice. One or two are dropped as before, but after 3 s.
2. A sweep inherits its page's lost orphans, so the next one asks for needs, however few events are left.
3. A relay reassembles an event that it has on order for others, even if it holds it.

| Caught up after | Seed 205 | Seed 228 | New test cases that fail, of 3 |
| --- | --- | --- | --- |
| Before | 107.6 s | 107.9 s | 3 |
| 3 alone | 107.6 s | 15.4 s | 3 |
| 1 and 2 | 21.1 s | 34.9 s | 1 |
| 1 and 3 | 107.3 s | Not run | 1 |
| All three | 21.1 s | 15.4 s | 0 |

## What is left

- A relay still keeps one source for a hint, and neighbours still share bits in its cache. On seed 205 the lost enrolment came 10 s late.
- By reading, three orphans or more still wait 90 s behind a relay if their round has missed nothing, because it never asked for needs. [Joins that never arrived](lost-orphans.md) accepts that.

## The open window in `summit`

[The likelier cause](windows-that-stayed-open.md) was found later. What follows is by reading. The gap between rounds **could** explain it.
A room with a gap is swept again only when `dueAt` comes. After a settled round on broadcasts, that is `gapMillis` times 1 + neighbours / 8, which is 9 in a cell of 70.
So the wait is about 72 s after a round that gained something, and after rounds that gained nothing it is 144 s, 288 s and then 540 s, each give or take a quarter. A busy lane adds up to 60 s. A round that is not settled is repeated sooner, whatever the crowd.
A settled round leaves the window open if a stranger's word meets a loose end, or if an earlier event is placed afterwards (`GapFill.look`). A late event prompts a new round only if it was not pulled.
To decide it, log `isSettled`, `isKeepersWord` and `dueAt` at that phone's last `Interest.end`. The 90 s stall alone is too short for 200 s. Nothing was changed for this.

## What was run

All on `02173f71` with the fix. On `3c959e65`, whose Java product code is the same, the two seeds, `LostOrphanTest` and `TrickleTest` were run again, and pass.

- The scenario of `BusyVenueTest` with 18 phones: seeds 205 and 228 keep every promise, and seeds 1 and 2 have no findings.
- `scripts/check -pl sync`: 564 passed, 1 failed, 2 were skipped, and five slow classes were left out. The failure is `TrickleTest.soDoesOneThatHasSinceFoundItselfAmongStrangers`, which fails in the same way without the fix.
- Every test class of `sync.pull`, and `RetentionTest`.

When the fix went into the product, all of `BusyVenueTest` passed, with its 299 seeds of 18 phones and 100 of 26.
