# Testing version 3 of the rules

**The problem.** Version 3 changed the form of every event, took talk out of the chain, and added `KEEP`, stubs, official joins, retirements and desks.
Old events had to keep their meaning, and the product no longer has a writer for them. The random histories were signed by that writer.

## What was chosen

**The model was written from the specification,** before its author had read the new engine. It reads only the fields of events. It used to share the engine's lists of needs, and now has its own (`Needs`).

**Old forms.** There were three ways to get them into the stories.

| Option | Why, or why not |
| --- | --- |
| Keep the old `Composer` and `CutBuilder` among the tests | Some 800 lines that reach into the engine's state, and would have to follow it for ever. Not tried |
| Only replay recorded histories | They cannot go on in the new forms, since nobody knows what each author had seen |
| Compose as today, and sign the same body, time and grounds as the next link of an old chain | Chosen: `OldAuthor` is 60 lines. It never signs kept lists, which `KeptListsTest` covers |

That writer is not quite the old one, so `OldHistoriesTest` also replays 240 histories (1.1 MB) that release 97b06091 signed and judged itself. In a quarter of them someone is overdrawn.
`OldReleasesIT` opens the data folders, backups and venue folders of 6803a93 and 97b06091 on real processes. Their nodes were killed, so most of each history is in the write-ahead log. An archive takes 1 MB with gzip and 0.13 MB with xz.

**Windows** are not built, and the engine waits for every link. In the test, a revoked gateway's `KEEP` lists the talk at the window's edge. That ends the wait and restores nothing.
So the test shows that the rules allow windows. It tests no code that fetches one.

## Results

A story has 5 people on 10 devices, a gateway and 2 or 3 islands. Half begin in the old forms, and each island is upgraded at its own time. The fresh seeds were `new Random(20270108).longs(20_000)`, the same for each row.
`-Dstories.salt=N` gives any of these tests other stories.

| Property | Test | Fresh histories | Failures | In each build |
| --- | --- | --- | --- | --- |
| The engine shows what the model does, in any order, for any subset, across restarts | `ConvergenceTest` | 20,000 | 0 | 10,000 |
| The same with overdrafts | `OverdraftTest`, `LateFloodTest` | 20,000 each | 0 | 1,000 each |
| 1. Old histories keep their order, verdicts and digests | `OldHistoriesTest` | 10,000 recorded | 0 | 240 |
| 2. Removing all new talk changes no state | `PartialTalkTest` | 20,000 | 0 | 500 |
| 3. A window gives the full node's verdicts and order | `PartialTalkTest`, up to three windows each | 20,000 | 0 | 500 |
| 4. Stubs change no verdict or overdraft | `PartialTalkTest` | 20,000 | 0 | 500 |
| 5. Nothing is restored that is not entitled, and revoking a server undoes its later `KEEP`s | `Promises`, `KeepingTest` | 20,000 | 0 | 500 |
| 6. Honest talk is restorable unless its badge is barred | `KeepingTest` | 20,000 | 0 | 500 |
| 6. A reply to a dangling link does not wait for ever | `KeepingTest` | 20,000 | 0 | 200 |
| 7. No desk can speak as staff | `DesksTest` | 20,000 forged badges | 0 | 2,000 |
| 7. Replacing a badge lifts no sanction | `ReplacementBadgeTest` | Examples only: the venue's commands do it, not the rules | | |
| 8. The bounds on cost | `CostFuzzTest` | 26 known graphs, 12 in other forms, 260 random | **1**, below | 44 |
| The 33rd removal or demotion | `ManyCutsTest` | 300 | 0 | 40 |
| Among honest people, only a standing cut withdraws a message | `HonestHistoriesTest` | 20,000 | **1**, below | 5,000 |

Placing talk then got a shortcut, for talk that cites what its link does. So `ConvergenceTest`, `OverdraftTest` and the first rows of properties 2 to 6 were run again, on 20,000 other seeds (`new Random(1508)`). None failed.

Property 6 leaves out talk whose own badge also signed a hostile join there: a join that names a lost rule can be accepted, and yet not be entitled.

Of 1,500 mixed stories, a server restores something in 17%, a moderator in 15%, and talk is released from its link in 2 to 3%. An official power event stands in half.

**Would they notice?** Six faults were put into the engine, one at a time. Each was found within 1,000 stories.

| Fault | Stories that failed |
| --- | --- |
| A server's `KEEP` ignores the ban in force | 87 |
| Restoring ignores the level | 62 |
| A revocation that says `ENDED`, or nothing, counts as `LOST` | 52 |
| No change is reported when a `KEEP` falls | 8 |
| A moderator's `KEEP` may precede its talk | 7 |
| Every join is entitled | 6 |

**Cost,** in millions of steps for three badges. The bounds are 60 for a batch and 180 for a start.

| Graph | A batch | A start |
| --- | --- | --- |
| `released`: half the links dangle, and a hostile gateway lists them | 26 | 0.9 |
| `late-links`: the same talk, bans and `KEEP`s arrive last first | 25 | 0.8 |
| `buried-keeps`: rejected talk and `KEEP`s at the end of an honest room | 25 | 4.9 |
| `lost-badges`: all talk in an honest room is withdrawn and restored | 13 | 2.0 |
| `restored`, with texts or as stubs | 10 | 1.9 |
| `retained-flood` in version 2 | 28 | 47 |
| `retained-flood` in version 3, with texts or as stubs | **51** | 89 |

Retention follows a link through a node of its own, which nearly doubles its work. That is the bound with the least room.

## What was found

- **An early `KEEP` could release later talk.** A window would lack that `KEEP`. This was found by reading, and a release now needs a later time.
- **A badge could make its own revocation wait for ever.** It signed a redaction whose power named talk. The cut copied that id among its act tips, and nothing but talk may need talk.
  Engine and model agreed that the revocation was not placed. It showed only because an honest event must be accepted where it is composed, and in about one story of 10,000.
  A quarter of the hostile authors now cite nonsense 15% of the time, where all did so 4% of the time.
- **An inviter could put her guests' talk beyond restoring,** by citing made-up levels. The invitation was accepted under the levels before them, but was not entitled.
  8,000 stories missed this, and a directed example showed it. Entitlement now reads the nearest entitled levels, which the inviter could have cited anyway.
  Someone who may change the levels can still do it, with entitled levels that then lose. Reading every ancestor would close that, at a cost of invitations times changes of levels. It was not built.
- **A number that was issued with two roles,** one of them a server's, can make nodes differ once it is overdrawn: only some hold the enrolment that releases all talk. `OverdraftTest` gives every node both enrolments.
- **An overdraft can let a `KEEP` restore talk,** in two ways that the rules allow and `LateFloodTest` did not know.
  A banned user's reply that was dated before its thread's root went from `BANNED` to `ACCEPTED` once that root was void (5.2 point 7, 5.4 point 4), so the test now excuses a restored message, but only if it did not come after a target or root that is now void.
  With `-Dstories.salt=4` a gateway's `KEEP` had waited for an event of the flooder's, so the test now expects what such a `KEEP` restores to be accepted, and still allows no such change on the node that lacks what waited.

## What stays open

**Two bans can strike each other's grounds.** In `Storyteller.honest(-8659568916733391373L)` a private room's creator opens it from two devices across a split. On each side an organiser joins officially and bans the creator.
Each ban strikes the opening that the other's join rests on. Both bans fall, and what they struck stays struck, since striking must end. One message is withdrawn although no cut stands. A server's `KEEP` can restore it.
Release 97b06091 had the same rule, and showed no such case in 20,000 of its own stories. Official joins make it reachable. The promise in the test was not weakened, so another salt may meet it again.

**Random graph 104 fails `CostFuzzTest`'s bound on a read.** It has no talk. The trial holds back one event, and allows the read after it 1 million steps. There that event makes every room be read again, as an overdraft does, and the read passes hundreds of void joins.
The protocol allows the first read after a batch 20 million steps for each badge, and a badge overdraws only once. The trial was left as strict as it was.

## Wrong guesses

- The model let a closing always keep the creator's join. An official closing outranks the creator, so the engine was right.
- One recorded history of 10,000 seemed to differ. The recorder had offered its events eight times, and retention there takes nine.
- The model's entitlement took exponential time on 70 changes of levels, and now remembers its answers.
- Three examples in `ConvergenceTest` were seeds of the old storyteller, and tell other stories now. They were removed.
