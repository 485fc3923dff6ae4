# Bans and order

**The problem.** A sender chooses what to cite and what time to declare, so an honest message from the far side of a split and a backdated one look
the same. Matrix tells them apart by when they arrive, which gives each server its own history. We need one answer from the set of events alone.
A removal therefore carries a cut. But whether a cut stands depends on the order of power events, and those can themselves lie beyond a cut.

The stories named here are in `room/src/test/java/harbor/room/story`. Where an option says "tried", we changed the code that ships and ran the
stories and Ruma's vectors: 89 tests at the time. The other options were only reasoned about.

## The order of power events runs from the leaves

A moderator kicks someone (J). The admin, who saw that, demotes the moderator (D). The moderator then signs a ban (B) that cites neither, with clock 0.

| | order | B |
| --- | --- | --- |
| Matrix: from the root, the most senior that is ready | B, J, D | stands. D is not ready until J is done, and B ties with J on level and wins on time |
| From the leaves, the most junior last | J, D, B | `DEMOTED` |

Any junior act before a demotion opens this door, and in a real room there nearly always is one. From the leaves, D lends its seniority to J.
A senior act thus comes before everything junior that its author had not seen, so one pass is enough: each event is judged by the cuts
before it, and no cut depends on a later one.

Tried: from the root, B stands (`notEvenWhereMatrixsOrderWouldLetItThrough`), and a creator's later ban no longer shuts out a once-senior user.
Those 2 tests fail. All 11 of Ruma's cases pass either way, so they say nothing on this choice. With no rank at all, 8 fail.

## Tips are full ids, and are needs

The first design had tips of (device, sequence, hash) that nobody waits for. But a device can fork, so a low sequence does not show that an event
lies behind the tip. Only the links between them do, and without the tip a node does not have them. Tried: with sequences alone, a banned user's
150 backdated messages on a fork are all shown (`aForkAtAnOldSequenceIsNotKept`).

The price is that a ban waits for its target's earlier events (`aBanWaitsForWhatItsCutKeeps`). Its author holds them, so the target cannot keep them
back. Following the links is kept cheap by remembering every 64th: banning the author of 1,000 messages reads fewer than 4,000 rows (`CostTest`).

## Citations are inherited

An event that names no levels or membership has those of its device's previous event. A change of levels costs each device 20 bytes, once.
The mean envelope is 111.2 bytes (`harbor bench rooms`); two full ids in each would make it 151, against a limit of 120. See [the format](event-format.md).

## Verdicts are worked out on reading

Stored verdicts would have to be rewritten whenever a cut stands or falls, in every room that a node merely carries, and could disagree with the
events after a crash or an upgrade. We did not build that. An open room keeps its state events in memory, and a restart loads them the same way.

| measured, on a busy machine | |
| --- | --- |
| Store calls for a message, and for a join | 4 and 3 |
| Taking in an event with SQLite, a sync for every 100, against its signature check alone | 1.39× (1.03 to 2.25) |
| The same with 200,000 stored, against 2,000 | 1.24× |
| 500 concurrent joins and posts, against the same in a line | 0.96× |
| An open room of 3,000 members, besides its events | 0.3 MB |
| A ban in that room: taking it in, and composing it (medians of 200, two runs) | 3 to 4 ms, and 5 to 7 ms |

A contender resolves the room again. To report what flipped, the old and the new resolution are compared on the state events, and on the events of
just those users whose standing differs. Only levels that stood and now lose, or the reverse, make it read all that came after them.
A former moderator can make every node pay those milliseconds for each event that they sign. [Bounded cost](bounded-cost.md) limits that.

## An honest clock follows whatever was seen

One event from the far future could be ignored when choosing a clock. It would then stay at the bottom of the room, and so would each reply to it,
and all that the replier says later, since those need it. Nor can a phone tell a wild clock from its own slow one. Tried, ignoring what is more
than a day ahead: later talk is out of order, a phone with a slow clock answers before the question, and a closing withdraws a member whom it meant to
keep (3 of `ClocksTest` fail).

So an honest clock always follows the last accepted event, and at the top of its 48 bits the event names that one in `after` instead.
Tried without `after`: 2 tests fail. The price, in a room where somebody has declared the top: the envelope grows from 110 to 131 bytes for good,
and each message waits for the one before it. After any wild clock, both sides of a later split count in ticks, so they interleave by count and not by time.

## What we got wrong

The first rules made a `SET_POWER` a demotion of everyone whose level it lowered in the resolved order. Levels replace each other whole. So when two
speakers were promoted at once in an announcements room, the later change "demoted" the first speaker with a cut that its author had never made for him,
and all his announcements vanished (`twoPromotionsAtOnceWithdrawNoAnnouncement` failed). Now a demotion must also lower the user from the levels
that its author cited. The speaker still loses the level, as in Matrix, but no messages.

Announcements also fell with a promotion that was merely overruled: the creator made a second admin on one side of a split, and the first admin's
new table, which lacked that entry, lost. That dropped honest messages with no cut. Judging posts by whatever levels they cite would let in a demoted
admin's backdated promotion. A *licence* tells the two apart: its author could still have made the promotion, and no cut stops it. It counts for
posts alone, so it gives nobody a say over others. The price is that the speaker is not in the standing levels, so it takes a kick or a ban to stop one who goes on citing it.

A review of the licence found a way round a demotion. An admin who had once ranked above his demoter backdated levels that set `GOVERN` to 0.
Those lost, but his next change cited them, so it "required" 0, passed the demotion check and was a licence. With `BAN` set to 0 instead, a backdated
ban even stood. Engine, reference and document all agreed, so the random stories had not shown it. A power event is now also held to
what it requires under the demotion's levels.

## Going through section 9 again

For each entry we looked for a twin: a second story with the same events that wants the opposite verdict. An entry with a twin is a choice. One
without is a wrong answer. Five had none, and each now has a story that failed before.

| Wrong answer | Repair |
| --- | --- |
| A backdated step down disarmed a demotion, which then lowered nobody. So did a friend's demotion with a wider cut | It cuts whoever its author meant to lower, even if they are low already |
| A closing could leave out a senior. We had listed that as lost talk. It was worse: backdated, it voided that senior's ban of its author | It keeps the first join of its author's listed equals and seniors |
| A kicked junior who once ranked high could backdate a return and a ban to before a closing | A closing strikes those whom its author outranks |
| A member's second device joined afresh, later than a closing, and lost its talk | Time is asked only of a join that cites a membership, such as a leave. It never stopped a liar, who picks the clock |
| One user's 512 forks or returns crowded another's tips out of a shared cut | Each user's latest in turn |

Judging a demotion by the cited levels alone would be simpler. But someone who once ranked high could then cite those days and "demote" a present equal
to the level that they already have, withdrawing their old bans (`aOnceSeniorUserCannotDemoteAnEqualInHindsight`). So the author must outrank them now.
That gives no new power: such an author could lower them for real.

Writing the twins down turned up a sixth, which was on no list. An admin is lowered from 200 to 100. Someone at 150 promotes Cy to 120, and Cy bans the admin.
The admin cites the days at 200 and bans Cy. That came before the promotion, where Cy was still at 0, so it stood and Cy's ban fell. The root is that an
author picks its own rank. Now what a demotion does not keep ranks as that demotion left its author. Which demotions stand depends on the order, so the
room is resolved twice: first by the ranks that are claimed, then by the corrected ones. It stops there, since a third round could swing back. Events that lose are
corrected too, or one of them would lend its rank to what it follows. The price is a second resolution in a room where a power event raced its author's demotion. We did not time it.

The other repairs are still needed, since a step down corrects no rank: its author picks its cut.

No byte of any event changed, so the vectors are the same. Engine and reference were changed by one hand. So there is a new promise, that nothing gets round a
demotion: with the old rule in both, mixed story 7,432 breaks it. With each repair of closings taken out of the engine alone, the reference objects at story 9
(seniors), 197 (striking) and 77 (a second device). Those four were before ranks were corrected; without that correction it objects at story 378.

## A ban corrected no rank

A banned admin's later events lost, but lent their rank to what they cited. A friend's ban then came ahead of the change that forbade it
(`aBannedSeniorLendsNoRankToAFriend`). A kick from a closed room had the same hole, by a return that is refused. Now a loser whose sender is out ranks below everyone.

With two rounds that opens another hole. A ban that stands in the first round only by an old rank would put its subject last in the second
(`aBanThatStoodOnlyByAnOldRankCostsItsSubjectNoRank`). So there is a third round, ranked by the second. It runs only if the second changed a correction.
Applying one cut at a time, the earliest first, might need no bound, but costs a resolution for each cut. We did not try it.

A second reading also found that a closing kept listed seniors, and the creator is never listed. One who had left and come back could be shut out of her own room.

## What is left

[Section 9](../docs/protocol.md#9-what-the-rules-do-not-prevent) lists it, each case with its twin. Three more cases were on that list at first (a once-senior user's rank, a power
holder's unchecked join, a kick before a closing); [checking-rooms.md](checking-rooms.md) tells how they were closed.

A leave carries no cut. With one, leaving on a phone would withdraw what its owner wrote on a tablet across the split.

Talk also falls with a grant whose author had just lost the right to make it, even where no cut is involved. Otherwise raising a level would bind no admin.
