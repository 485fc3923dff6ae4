# Checking rooms

**The problem.** The engine is incremental, and the rules are new. It can differ from the protocol, it can depend on the order of arrival, and the
protocol itself can break a promise. Comparing two nodes finds only the second. So `harbor.room.model` has three parts:

- **A reference**, written from sections 3 to 6 of the protocol before the engine was read. It recomputes everything from a set of events.
  (The three repairs below, and the later rule on licences, were made in both by one hand, so for those only the promises are an independent check.)
- **Stories** from a seed: 5 users, 9 keys, 2 or 3 islands that pass news now and then, 20 to 59 steps. Honest authors compose on their island's replica;
  hostile ones sign raw drafts. Each story leaves some kinds of event out and overdoes others.
- **Promises**, stated without the rules: nothing gets round a ban, a demotion or a revocation, a closed room stays closed, replies follow what they answer, and
  among honest people a message is withdrawn only by a cut that had not seen it, or with a grant that it rests on.

`ConvergenceTest` plays 10,000 mixed stories: a subset and then the rest on one node, another order on a second, with restarts, and rooms opened early,
late or never. `HonestHistoriesTest` plays 5,000 honest ones, 58% of which withdraw a message. With the generator's own test they took 138 s on 2 cores of
a busy machine. Signatures are made, but a notary that saw the signing stands in for checking them. A failure prints its seed and its story;
`-Dstories.salt=N` gives other stories.

## What the stories reach

The share of 1,500 stories. `StorytellerTest` requires over 2% of each.

| situation | % | situation | % | verdict | % |
| --- | --- | --- | --- | --- | --- |
| branches | 63 | two devices of a badge | 100 | `ACCEPTED` | 100 |
| a forked sequence | 88 | a clock behind its needs | 95 | `REVOKED` | 15 |
| duelling moderators | 28 | a clock at its end | 32 | `WRONG_ROOM` | 26 |
| a ban races a message | 20 | equal times | 74 | `BANNED` | 46 |
| a kick does | 17 | a missing parent | 84 | `KICKED` | 46 |
| a demotion does | 4.8 | a missing need | 59 | `NOT_JOINED` | 48 |
| a revocation does | 4.9 | a forgery | 42 | `NOT_INVITED` | 17 |
| a ban keeps a message | 21 | several rooms | 19 | `LEVEL_TOO_LOW` | 72 |
| an overturned ban | 16 | a hostile power event stands | 36 | `DEMOTED` | 20 |
| a withdrawn message comes back | 2.9 | a citation of the wrong sort | 20 | `OVERRULED` | 11 |
| a rejoin after a kick | 16 | an accepted edit | 23 | `SUBJECT_BANNED` | 3.3 |
| a rejoin after an unban | 6.8 | an accepted redaction | 31 | `BAD_TARGET` | 15 |
| a join by invitation | 33 | settings under different levels | 14 | | |
| a closing races a join | 5.3 | a new name | 15 | | |

With victims picked evenly, a message came back in 0.7% and `SUBJECT_BANNED` appeared in 1.2%. Now victims are often those who have just acted.

## What was found

**In the engine, nothing:** it agreed with the reference on the first 10,000 stories, and on all since. **In the rules, four holes**, in which the two
agreed. Each was suspected on reading, and then met by the first 10,000 mixed and 10,000 honest stories:

| hole | mixed | honest | repair |
| --- | --- | --- | --- |
| A banned user's later power event stood, by citing an old high level or being built on by a senior | 28 | 53 | A cut also **strikes** what stood before it |
| A power event stood on a join that was refused (counting harmless races too) | 611 | 325 | Its join is judged by the walk so far |
| Someone kicked backdated a join to before the closing | 3 | 3 | A closing names the `rejoins` that it saw |
| A change of levels withdrew messages that its author had seen | not asked | 31 | Found by a story too: see [bans-and-order.md](bans-and-order.md) |

Striking needs three exceptions, or it is a weapon. A struck cut strikes nothing, else the banned could still undo others' acts. A cut spares what it follows,
else a junior could strike their own demotion. And it spares its own author, who could else take back what seniors had built on.

Judging each join once, at its own turn in the order, was tried first. Then a moderator whom a closing had left out could act for ever, as the next run
showed. Leaving the kicked out of `kept` was not tried, since it withdraws all that they said.

**Two promises were wrong as first written.** "An accepted event's join is accepted" cannot hold for power events: a junior could then undo a senior's acts by
closing the room. It now asks that the join be good among the event's needs and its seniors' acts, and passes a case in which those need a power event
that they do not cite. That exception grew twice, as false alarms were read; the last step took its catch from 200 to 151 in the table below.
And "a ban holds until an unban is signed" failed where a user who knew nothing of a ban rejoined before it was lifted. It now asks for a standing unban that the
ban does not follow.

A review found both first forms really wrong (the rules break them in 511 and 2 of 30,000 mixed stories), and both replacements too loose. The ban's passed
anything after an unban; now the event must build on the unban, or on a kick that may have come after it. The member's took any accepted event for a join,
and let any uncited need excuse. With "an unban revives the old membership" planted in the reference, the catch in 10,000 stories went from 0 to 703; with
"a power event's join is not judged", from 108 to 129. Allowing only an uncited *cut* as the excuse was tried, and raised a false alarm (mixed story
-5904995668332474104). One false alarm is known to remain, 1 in those 30,000 (-4258138176648922425): the smaller history leaves out an act of equal rank that kept the join.

After the repairs, 70,000 new honest stories broke no promise, and 70,000 mixed ones raised only the two false alarms that led to that last step. Then 20,000 more passed.

## Can it fail?

Bugs planted one at a time, each against the same 2,000 stories. The last two were planted in the engine **and** the reference, against 10,000.

| bug | first caught by story | stories that caught it |
| --- | --- | --- |
| An honest clock ignores what was seen | 1 | 1,397 |
| An honest ban's cut keeps nothing (honest stories only) | 1 | 870 |
| A cut keeps a fork at a lower sequence | 2 | 714 |
| Equal ranks are left in the queue's order | 3 | 408 |
| A restart forgets revocations | 5 | 304 |
| A revocation does not reach open rooms | 5 | 235 |
| A kick lifts a ban | 11 | 204 |
| Settings ignore the mainline | 67 | 23 |
| A closing keeps a join of the same time | 77 | 10 |
| An honest closing names no rejoins (honest stories only) | 140 | 27 |
| A redacted edit is shown | 150 | 26 |
| No change is reported when a demotion is undone | 316 | 9 |
| No change is reported under levels that lose | 548 | 1 |
| A struck cut still strikes | 564 | 2 |
| A power event's join is not judged | 16 | 151 |
| Nothing is struck | 156 | 17 |

An engine that ignores licences was tried later, and was first caught by story 1,335.

The rarest in the table is caught by one story in 2,000, so 10,000 is not too many. The stories are small: they never reach 512 tips,
are not made to reach long chains or a full `after`, and run on the store in memory.

## A creator's kick under a refused join

With `-Dstories.salt=13`, two stories broke the promise that an accepted act is a member's. The engine and the reference agreed in both, and both are now fixed examples in `ConvergenceTest`.

**Story 4432071479198319712.** The creator's join rested on an invitation. A junior kicked the inviter, and left the invitation out of the cut. The creator's own kick comes first in the walk, while
the invitation still holds, so it stands, and the join falls afterwards. That is the rule as intended: otherwise a junior could undo a senior's acts by kicking whoever invited them. It holds for any senior guest,
and the protocol did not say so. Section 9.1 now does, and `SeniorityTest` shows it for a senior and a junior guest. The promise allowed for a cut against the sender, and now also for one against an inviter.

**Story 2956958023192923597** was a false alarm. The smaller history in which the promise judges the join had no revocations, so a revoked closing stood there. It now has them.

With "a power event's join is not judged" planted in the reference, the promise caught 66 of 10,000 stories before, 65 after the first change, and 69 after both. Salts 0 and 13 pass.

## Two properties on 20,000 fresh seeds each

Both ran on the rules of `9da5bf70`, with `-Dstories.salt=2401` and more tries, and went on after a failure.

| Property | Seeds | Failures |
| --- | --- | --- |
| `LateFloodTest`: nothing that a badge signs after its revocation or venue ban changes another user's verdict | the first 10,000 of jqwik's seed 1, and of seed 2 | 1, a false alarm |
| `HonestHistoriesTest`: among honest users, only a cut that had not seen a message, or a grant that it rests on, withdraws it | the first 20,000 of jqwik's seed 2 | 1, a false alarm |

- **8734563071162756867** stopped while the story was told. Someone with a high level was refused as `DEMOTED`, but she was no member, so the refusal was right. `HonestAuthor.hasLevelFor` now asks for a membership.
- **-183178592968304872.** A post relied on a lowered right, which it named in `after`, and a revocation that had not seen the lowering withdrew it. That is [the case of a late event](bugs/p2-kick-drops-earlier-messages.md) and what rests on it.
  `Promises.isExcused` allowed for a lost `power` only, and now also for lost levels in `after`.

Both seeds pass with those two changes. An earlier run with the same salt had found [R72](bugs/r72-struck-raise-still-binds.md), and a story in which an overdraft released the tip of a hostile ban, which had waited for an event that can never be placed.
`LateFloodTest` checks such a story only without what waited, as it does when a waiting ban is released.
